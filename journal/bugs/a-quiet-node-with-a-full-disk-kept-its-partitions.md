# A quiet node with a full disk kept partitions that it could not seal

**Found by** an independent tester (a model), on the core, once. A developer (a model) repeated it on three nodes.

**How it showed.** Other files kept one node's disk full, under a trickle of writes. Every seal there failed for want of space, and `durable` writes to its partition timed out for as long as that lasted. The node stayed `up`.

**Cause.** A disk counted as full only when the log was refused a new file, and a quiet log reuses its files. The log also kept spare files for a minute, however little room there was.

**Fix.** The free space is measured twice a second. With less than the log leaves for a seal, the disk counts as full, whoever took the room, so the node hands over its partitions. The log then deletes all spare files but two.

**Cost.** A node with less than one log file's size free, at most 64 MiB, gives up its partitions although its small seals might fit. If over a third of the nodes are that full, nothing moves, as before.

**Tests.** `FileDiskTest.aDiskThatOthersFillIsFullThoughTheLogAsksForNoFile` and `spareFilesGiveWayToASeal`.
