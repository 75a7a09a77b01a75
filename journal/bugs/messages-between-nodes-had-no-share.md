# Messages between nodes had no share of memory

**Found by** a developer (a model), by reading, and then shown on real nodes.

**How it showed.** Four producers sent batches of 30 MB to three nodes of 384 MiB. Within 10 s all three had run out of direct memory, which the JVM caps at the heap's size. On the log's thread that error stops the log for good.

**Cause.** Each connection could queue 128 MiB of requests and gather a frame of 64 MiB, and nothing added them up. Nothing counted unsent answers.

**Fix.** `PeerBuffers` counts them all against a 40th of `node.memory`, and what does not fit lies in files without a name. Log records and forwarded writes are encoded straight into such a file. A failed allocation refuses the message and leaves the thread running.

**What failed or was guessed wrong.** The lead blamed a slow replica, but healthy ones were enough. These were dropped on paper:

| Option | Why not |
|---|---|
| Wait for room | One record is three times the smallest share, so a slow replica would hold up the healthy one |
| Stop reading | Two nodes that send to each other can then wait for each other |
| Send from the mapped log | Its segments are recycled, so a stopped follower would pin them |

**Cost.** Unsaved pieces have a tenth of `node.memory` and had an eighth, on every node, so that each setting which started a node still does. On the smallest node a batch of 30 MB is written to a file for each follower, and once more there. That was not timed.
Any other message is whole in memory while it is encoded. With a full disk the share can be exceeded by 64 MiB, and then calls get `OVERLOADED` or the connection closes.

**Test.** `PeerBuffersTest`.
