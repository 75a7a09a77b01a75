# One large batch under mirrors ended nodes

**Found by** an independent tester (a model), on reads. The review found the same in `SELECT *`, by reading.

**How it showed.** With twelve mirrored lookups, one batch of 30 MiB ended its leader with `OutOfMemoryError`.

**Cause.** A leader never divided a batch. It decoded all of it for each mirror, built the whole answer, and kept the arrays of up to 64 extractors.
`RowFilter` did the same for scans, so a tall batch of one column became dense in every column that was read.

**Fix.** Both cut hot rows into steps by their decoded bytes. An answer to a mirror ends at about 2 MiB, within a batch if need be, and extractors are no longer kept.
A row of over 2 MiB ends the mirror, and its reads take the general path. `RowFilter` also packs rows from files a part at a time, weighed by their nulls and text,
and rows on their way to DuckDB are limited by the width of the columns read.

That was half of it. The case held at first, and then ended a node in a later run. A histogram of the heap showed 3.8 million keys' arrays, 450 MB against a budget of 90.
The budget was enforced ten times a second, on one mirror each time, while all twelve took in the batch. Now a mirror ends instead of taking a large answer while the node's mirrors are over their budget.

**Cost.** A new extractor for each pull, and a scan decodes all but one of its text columns twice. Neither was measured.

**Tests.** `MirroredReadsTest.oneLargeBatchNeverTakesMirrorsFarPastTheirBudget`, `ExtractorTest`, and `RowFilterTest.aTallSparseBatchLeavesInSmallOnes` and `soDoesTextThatAPageHasOnlyOnce`.
