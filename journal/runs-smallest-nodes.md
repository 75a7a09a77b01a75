# Everything at once on the smallest nodes

Three nodes of 384 MiB, with heaps of 144 MiB, ran as separate processes on a busy machine. The figures show survival, not speed.

*Everything* is a key that is corrected under a view, DELETEs, 200 producers of small rows, 6,000 open lookups, scans of 50 MB, four HTTP writers of 4 MB and four producers of 30 MB. One node at a time is paused for 1 to 8 s.
Clients check totals, counts and the scanned text.

| Build | Load | Outcome |
|---|---|---|
| Before | Everything, but batches of 2 MB, for 60 s | Held |
| Before | Batches of 30 MB | [All three ran out of direct memory](bugs/messages-between-nodes-had-no-share.md) |
| Before | Waits and `durable` writes in a store outage | [One ran out of heap](bugs/fixed-caps-had-no-share.md) |
| Messages bounded | Everything | Held for 60 s. In the next run [one ran out of heap](bugs/large-batches-filled-a-small-heap.md) |
| All fixes | Those waits, for 45 s | Held, though over half timed out |
| All fixes | Large writes, scans and pauses over TLS, for 40 s | Held |
| All fixes | Everything, for 120 s with G1 and 100 s with ZGC | Held |
| All fixes | Everything for 180 s, twice | No node ended and no checked answer was wrong, with 119 and 236 large batches written. **Both runs failed** as follows |

**What is left.**

- In both long runs a producer of small rows stopped at its delivery timeout of 2 minutes, so that table's count went unchecked. The cause was not shown. The timeout includes the client's own backlog, and on such a node one large batch fills the leader's window and queue, so small writes wait or are refused behind it.
- In one, the SQL process was restarted, and one scan got `TOO_LARGE` where 40 of the same passed.
- Up to 129 of the 144 MiB were in use after a full collection, and a node had up to 291 of those. Over nine in ten of the flood's reads were refused.
