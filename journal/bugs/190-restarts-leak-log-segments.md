# Each restart leaked a segment of the log

**Found by** an independent tester (a model), on the log.

**How it showed.** After 14 restarts of a quiet cluster its small disks were full for good, with 14 rows in the log.

**Cause.** Each run starts a new file, which is reserved whole, but the log's size counted only the bytes written. So the trimmer saw nothing to free, and admission no use. Batches of just over half a segment hid the other half in the same way.

**Fix.** A segment that is closed counts with its whole file.

**Cost.** Restarts now push recent durable rows out of the window, as writes do. A disk that an earlier release has filled to the last byte needs room for one segment before the trimmer can write its snapshots and free the rest.

**Test.** `RecoveryTest.restartsDoNotAddUpOnTheDisk`.
