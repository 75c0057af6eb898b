"""Reduce-scatter: a large stage's followers add its sums and pass on its weights, each for a share of the chunks.

All followers form one group whose relay is the leader's own process, so ledgers, credit and refusals are those of a
tree. On their subscriptions, a large message is replaced by an `Offer` (`links`). Its receiver pulls each chunk through
one of the *reducers* (`gather`), which pulls that chunk from all sources and adds them (`exchange`). The leader
therefore sends one copy of each version, and receives one of each merged sum.

No fault gives a wrong sum. A `Source` names immutable chunks, and no process reuses a name. A reducer answers only with
the total of exactly the requested sources, and the relay gets a sum only once all of its chunks have arrived. After
a failure, the offers are tried again without the suspects, and at last their senders send them whole.
"""
