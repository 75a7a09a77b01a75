# An edit's answer hid stale partitions, or called rows durable too soon

**Found by** two independent testers (models), on edits and on the promises.

**How it showed.** A `stale_ok` INSERT with a producer stored 78 of 120 and listed no partition. Its `cut` was its target's, where a small INSERT's is its source's. The retry of a DELETE without rows had a `durable` token of replicated rows. An INSERT with another `since` was taken for a retry.

**Cause.** The answer was built from the count and the token alone, the retry took a fresh cut without waiting, and the checksum covered only the text and the parameters.

**Fix.** One place builds the answer, with the sources' cut and `behind`. From level 8 an edit with a producer stores both, so a retry gets the same; one without rows that read stale partitions makes an empty edit for that. The retry of any other without rows waits until its token is durable, and gives its `since` as its `cut`. The checksum covers `at` and `since`, and a retry is looked up under both checksums.

**Cost.** Such an edit stores one more token. The retry of an edit without rows now needs the store. Below level 8 a retry's answer still has its token as `cut`, and no `behind`.

**Test.** `SerialEditsTest.theRetryOfAnEditWithoutRowsHasADurableToken` and `anInsertAnswersWithItsSourcesCutAndItsRetryMustReadTheSame`; `FrozenPartitionTest`.
