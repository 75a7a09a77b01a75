# A new leader's fetch waited on a stream that had died in silence

**Found by** a developer (a model), reading the log. It was repeated in simulation only.

**How it showed.** The log's stream between a new leader and the replica with the highest log died after the fence, while pings still passed. The partition was never served.

**Cause.** Both ends dialled again for an unanswered fence, but not for an unanswered fetch.

**Fix.** A fetch that is repeated comes with a fence, which says how long it has waited.

**Cost.** On a link so slow that one answer takes over 10 s, the stream is dialled again, and given twice as long each time.

**Test.** `SlowHandoverTest.soIsOneThatDiesDuringAFetch`.
