# Bug 431: the check of a file's position rewound a compressed file

- **Found by** an independent, model-run check of the fix of bug 78.
- **Symptom.** A layer that reads lines from `gzip.open` got its header again, and raised its own error. It was never released.
- **Cause and fix.** The lines of the compressed bytes were counted. They are now counted through the layer's own file object.
- **Test.** `test_the_check_of_a_files_position_does_not_return_to_its_header`.
- **Cost.** The check reads such a file about four times.
