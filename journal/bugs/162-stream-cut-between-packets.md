# 162: `prepare` accepts a stream that states no length and is cut between packets (closed)

Such a file is a valid shorter recording, and a plain decoder returns the same samples. A manifest that gives a later end makes it invalid.
`test_stream_that_is_cut_between_packets_gives_the_samples_of_a_plain_decoder` in `tests/unit/test_prepare_alignment.py` shows both for seven formats, and replaces the `xfail` test.
