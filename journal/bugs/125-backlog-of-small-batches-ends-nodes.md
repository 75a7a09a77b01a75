# A backlog of small batches ended nodes when the store came back

**Found by** an independent tester (a model), on the log.

**How it showed.** 18 tables took 640,000 batches of one row each during an outage. When the store returned, the leader ran out of heap, then its successor,
and so again after a restart.

**Cause.** A seal was bounded by its bytes in the log, but each record takes heap until it is encoded. Every table pinned up to four seals at once,
which then queued for two encoders. The list of batches also stayed reachable during the upload.

**Fix.** A seal has a limit on records, from the node's memory. A table pins a seal only once it has one of the node's few places, one more than
there are encoders, and gives it back when the file is written. Tables get places in turn, and go on committing while they wait. A seal
that the limit has cut short is followed at once by the next. Only the encoded producer states outlast the encoding. Queries' pins count
each record as at least 256 bytes.

Those encoded states are still not bounded across tables. They are some tens of bytes for each producer in a seal that waits for its commit.

**Cost.** A backlog of tiny batches drains in more files: about 100,000 records each on a node of 4 GiB.

**Tests.** `SealLimitTest.aSealOfTinyRecordsIsBoundedByTheirNumber` and `BoundedWorkTest.aBacklogIsPinnedOnlyAsFastAsItIsEncoded`.
