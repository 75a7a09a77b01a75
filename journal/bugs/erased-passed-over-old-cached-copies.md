# `erased` passed over cached copies that named no table

**Found by** an independent tester (a model), on rights and erasure.

**How it showed.** After a PURGE just after an upgrade, a file in `cache/v1` had the row for 15 s beyond `erased`.

**Cause.** Release 0.4.0 named a copy by a hash of its key. The scrub dropped only copies that named the table. It also trusted the cache's list, which lacks a file whose deletion has failed or is under way.

**Fix.** A scrub drops every copy that names no table. It then reads the folder, deletes each file that is not listed, and fails if it cannot.

**Cost.** Two listings of the cache's folder for each scrub.

**Test.** `DiskCacheTest.aScrubTakesCopiesThatNameNoTableAndFilesThatAreNotListed`.
