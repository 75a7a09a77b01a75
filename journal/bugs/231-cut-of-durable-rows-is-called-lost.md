# After a restore, a cut whose rows all survived got `POSITION_LOST`

**Found by** a new independent tester (a model), on the core.

**How it showed.** Every row was durable. A partition got a new epoch while the store was down, or its table was a few seconds old, and a query returned a cut. After the loss of all disks every row was back,
but `at`, `after` and `since` with that cut got `POSITION_LOST`.

**Cause.** The cut named an epoch's start record, which has no rows and becomes durable only with the next seal. That position does not say which rows lie before it, and the log that knew was gone.

**Fix.** Beside each start record, a token has the position of the last row before it. Every log that has the record agrees on that, so a node asks the replicas once and remembers it (`StartRecords`).
It is added where cuts leave for clients: results, short reads and watermarks. Tokens are first checked as before. Only after `POSITION_LOST` are they checked again with the last rows in place of the start records, and then read there.

**What was weighed, and not built.** Cuts could name the last row alone. But mirrors and kept rollups notice a loss by the epoch of a fresh position, and cuts would fall below watermarks.
Lowering every token of an earlier incarnation would need no second check, but would change cuts that were good as they stood.

**Cost.** Two to ten bytes in a token for each partition that has had no row in its epoch. Earlier clients pass over them. A node's first answer with a new start record waits for one more round trip, for 1 s if no replica can be reached, and for up to 5 s if all are that busy.

**What is left.** Tokens of earlier releases, those that a Java client of one has passed on, and those given out while none of the partition's replicas answered do not have the last row. For them nothing can tell.

**Tests.** `RestoredCutTest`, which had asserted the refusal, and `TokenTest`. `RestoredCutTest.expectedFailureOfTheSameCutWithoutItsLastRows` shows what is left.
