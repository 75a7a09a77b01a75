# A mirror answered with a part of a batch

**Found by** an independent tester (a model), on the core, by reading. The fix of [172](172-large-batch-under-mirrors.md) caused it, so it was never released.

**How it showed.** Batches had 20 rows for each key, and a lookup in a view counted 146. Its cut lay inside a batch. It took a batch of over 2 MiB, while a round waited for some other partition.

**Cause.** Since 172 a leader's answer can end within a batch. A round that is stuck asks its finished partitions again, and took such an answer without waiting for the rest.
While fixing that we saw a second way: a follower's proof from before the batch came could close a partition that the leader had just moved into it.

**Fix.** A partition is open whenever an unproved answer has moved it. Only a proof from its present position closes it.

**Cost.** A round can wait for the rest of a large batch that came after it began.

**Tests.** `RoundsTest` has both orders, and its simulation now writes batches and wants whole ones. It had always ended answers anywhere, but no rule knew of batches.
