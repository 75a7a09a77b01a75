# The status of an old batch had another batch's token

**Found by** two independent testers (models): on the record of requests, and on the core. **Partly fixed.**

**How it showed.** Of 40 durable batches, the status of the first had the token of the ninth. It covered the batch, so waits and `after` were right, but a read `at` it had the later rows too.

**Cause.** A producer remembers 32 batches. For an older one the leader searched only the records that were not durable, and otherwise gave a later position.

**Fix.** It searches all the records that it holds, the recent durable ones too.

**What is left.** Once the record is trimmed, or after a restore, the position is nowhere: files do not name producers, and the store's state has the same 32 batches. The token then still only covers the batch.
For batches that are already stored no fix is possible. For new ones it would take a position for every batch ever written, kept on each replica's disk so that status calls work in an outage, and that has no bound. It was not tried.

**Cost.** Such a status call reads up to the partition's share of the window, where it answered at once.

**Tests.** `LogPartTest.aBatchHasItsOwnLevelHoweverManyFollowIt`, which had asserted the later token; `expectedFailureOfTheTokenOfAnOldBatchThatHasLeftTheLog` for the rest.
