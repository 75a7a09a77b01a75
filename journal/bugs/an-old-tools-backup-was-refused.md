# 0.3.0's `backup` of a 0.4.0 store could not be restored

**Found by** an independent tester (a model), on the operator's tools and the store.

**How it showed.** The nightly job had not been upgraded. It succeeded, and `restore` called its index damaged.
Empty nodes of 0.3.0 also took such a store for their own, and said that they served while their reads failed.

**Cause.** The cluster record gained fields but kept format 1. So 0.3.0 read it, and left those fields out of the index's definitions, which then differed from
those in the tables' versions.

**Fix.** The record has format 2, which earlier releases refuse. A restore writes it, and so does the first leader of this release. A claim does not,
since a cluster of 0.3.0 may have to answer it. The first fix filled in the missing fields from the tables' versions. That was a guess if a definition
was ahead of its version, and did nothing about old nodes.

**Cost.** A job that still runs 0.3.0's `backup` fails after the upgrade.

**Test.** `RecordFormatTest`.
