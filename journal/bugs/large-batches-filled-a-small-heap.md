# Large batches filled a small heap

**Found by** a developer (a model), in [the run of everything at once](../runs-smallest-nodes.md).

**How it showed.** A node of 384 MiB ran out of heap beside a paused replica. Its dump had three batches of 30 MB, two of which waited for a recovery.

**Cause.** A native or forwarded write was copied to the heap before anything counted it. Each queue on its way takes one write beyond its limit, and the queue for recoveries took 64 MiB on any node. A `durable` write also kept its rows until it was answered.

**Fix.** `FairLogs.requireRoom` sees a large write's size before it is decoded. All queues together take one beyond their shares, and only if the heap is seen to have room. Writes that wait for a recovery have a 64th of `node.memory`.

**What failed or was guessed wrong.** With the [network's buffers](messages-between-nodes-had-no-share.md) bounded, two runs passed, and the work looked done. A test of six such batches at once on real nodes passed without the fix too, so it was dropped.

**Cost.** Under about 700 MiB, a second large batch gets `OVERLOADED` while one of the largest is being replicated. Under 4 GiB, fewer writes wait through a failover, and the rest are sent again.

**Test.** `FairLogsTest.ofWritesThatAreLargerThanAllItsMemoryOneIsLetInAtATime`.
