# The status of an old batch had another batch's token

**Found by** two independent testers (models): on the record of requests, and on the core.

**How it showed.** Of 40 durable batches, the status of the first had the token of the ninth. It covered the batch, so waits and `after` were right, but a read `at` it had the later rows too.

**Cause.** A producer remembers 32 batches. For an older one the leader searched only the records that were not durable, and otherwise gave a later position.

**Fix.** It searches all the records that it holds, the recent durable ones too. Where the position is nowhere, the token says that it only covers the batch, as does that of `ALREADY_WRITTEN`.
Waits and `after` take it, and `at` refuses it, so no read has rows beyond the batch that it was meant to end with.

**What cannot be fixed.** Such a batch has no token of its own. Once the record is trimmed, or after a restore, the position is nowhere: files do not name producers, and the store's state has the same 32 batches.
For batches that are already stored no fix is possible. For new ones it would take a position for every batch ever written, kept on each replica's disk so that status calls work in an outage, and that has no bound. With the positions in the store instead, the call would still have to answer without them in an outage.

**Cost.** Such a status call reads up to the partition's share of the window, where it answered at once. A Java client of an earlier release drops the flag when it passes the token on.

**Tests.** `LogPartTest.aBatchHasItsOwnLevelHoweverManyFollowIt`, which had asserted the later token; `limitAnOldBatchThatHasLeftTheLogHasOnlyACoveringToken`; `RetriesTest` for the refusal.

It is now a stated limit and no longer a known bug, since the answer says what it is.
