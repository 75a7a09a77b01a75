# The Java client got nothing through a link that was only slow

**Found by** an independent tester (a model), on the clients and connectors. Another, on the core, suspected the same between nodes.

**How it showed.** A read of 8 MB over 2 MB/s failed after 60 s, having moved 108 MB. Of 300 batches that needed 75 s of a 120 s timeout, 118 failed. One batch that needed 16 s took 121 s.

| Cause | Fix |
|---|---|
| Only a whole frame was a sign of life, so a page that took 3 s closed its connection | Any byte is one |
| The question for a sign of life waits behind the caller's own frames | A node that has been receiving for 500 ms without sending answers it unasked (`Receipts`). Watching the caller's writes would miss what stands in the kernel's and the network's buffers |
| An attempt's 10 s ran in the client's own queue, and its repeat queued behind it | They run only on the leader. The client waits while the connection lives, and asks whether it does after 10 s without an answer |

An earlier fix had let the 10 s grow with the batch. That says nothing of other producers' batches in the same queue, and it is gone.

**Afterwards** the three scenes took 5, 78 and 17 s, and the link carried 9, 77 and 16 MB.

**Between nodes** the first two fixes apply too. With every node held to 16 Mbit/s, a batch of 30 MB was replicated in 62 s, and in 77 s through another node.
Half of the leader's 120 MB was wasted: a replica's stream is still dialled again after 10 s without an acknowledgment, and then after twice as long each time. That ends, so it was left.

**What is left.** A node drops the rest of a result that is not read for 60 s, which includes the time that a page takes to cross. That is an error, never a short result. It was not run.

**Cost.** A leader that lives, and never answers a call, holds its producer up until it is replaced or the delivery timeout passes. A stream of one-way messages gets two small frames a second in return.

**Tests.** `SlowLinkTest`, `ProducerTest.aBatchThatIsLongOnItsWayToALivingLeaderIsSentOnce`. The second takes 12 s, since it must outlast the old limit.
