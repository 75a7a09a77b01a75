# Almost no rows became durable on a slow, throttled store

**Found by** a developer (a model), in [an outage on separate machines](../backlog-beyond-memory.md). It was known bug 13, and [came back on three nodes](three-known-faults-tried-again.md).

**How it showed.** The store passed 220 kB/s, a third of what came in, and refused half of all requests. In 140 s no row became durable, and 57 uploads timed out. With files of 9 MB and 600 kB/s, 22% did.

**Cause.** Not the throttling, and not the commits, which the manual had blamed. Socket buffers take up to 4 MB at once, so a seal of that size showed no progress, and was given up after 8 s.
Its bytes stayed in the closed socket and went on using the link (`ss` showed megabytes in `FIN-WAIT-1`), beside the retry, the hedge, and three more seals, since small ones took no turns.
Two fixed limits then ended every upload below about 100 kB/s, however well it moved: its deadline, and the socket's timeout of 60 s.
From reading: an upload that outlasted two sweeps could also be condemned along with a stray object, and be the next sweep's stray object.

**Fix.** An overdue upload is kept, and joined by one copy in case its connection is dead. The last upload's pace says when one is overdue, and stops hedges. A seal's deadline no longer ends an attempt
that is under way, and the socket has no timeout. A table's seals of over 256 KiB take turns. The sweeper asks the nodes what they are uploading before it condemns.
A first version let small and large seals take turns apart. A table's later, large seal then took half of the link from the earlier ones that it had to wait for.
In the same scene 2.2M of 13.4M rows then became durable in six minutes: at the link's full rate between the second and the fifth, and then none while three files of about 25 MB were on their way.

**Cost.** The first slow uploads are still sent twice, so little drains in the first two minutes, and rows become durable only a file at a time. That was [mended later](a-slow-store-carried-copies-and-large-files.md). If both copies hang while the store answers other requests, a retry comes after up to 14 minutes, where it took under one.
There is one more question between nodes, asked only when a sweep has something to condemn.

**Tests.** `StorePolicyTest.uploadThatSeemsStuckIsKeptPastItsDeadlineBesideOneCopy`, `UploadTurnsTest.smallUploadsWaitOnlyForLateOnesOfTheirOwnTable` and `UpkeepTest.anUploadThatOutlastsSeveralSweepsIsCommitted`.
