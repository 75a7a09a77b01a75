# Python's `settle()` undid a new holder's fence

**Found by** an independent tester (a model), on the clients.

**How it showed.** A write ended as `unknown`, another process opened the ID, and the first called `settle()`. It then wrote on, and the new holder got `SEQUENCE_REUSED`.

**Cause.** `settle` added 1 to its generation, which was just the one that the new holder had been given. The answer was the same whoever had made the fence.

**Fix.** A producer draws a random `holder` number, and each fence keeps that of the call which made it. The answer says `held` if the latest fence is the caller's, and only then
does a producer take up its generation. The design review proposed opening in steps of 2 and settling in steps of 1. That takes a plain status call by a third party for one's own,
and cannot tell two holders apart after a restore, so the number is stored instead.

**Cost.** Four bytes in a tenure. Two holders draw the same number once in two billion times. Python clients of 0.3.0 still work, and keep this bug.

**Tests.** `test_holders.py`, and `HoldersTest` for the server's part.
