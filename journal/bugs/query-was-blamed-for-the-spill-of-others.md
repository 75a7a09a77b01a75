# A query was called too large for the spill space that others held

**Found by** an independent tester (a model), on overload.

**How it showed.** Of 16 lookups at once, each of which passes alone, some got `TOO_LARGE`, which tells a client not to retry.

**Cause.** DuckDB's spill limit and the spools' budget belong to the whole node, and whoever met them was blamed.

**Fix.** DuckDB's refusal is judged like one of memory, by what else ran. A spool knows its own bytes, as does `DiskSort`, which at first blamed every sort. Both give `OVERLOADED` with a hint unless the query alone filled the space.

**Cost.** A query that can never fit gets `OVERLOADED` while others [hold some of the space](query-was-excused-by-others-that-held-no-spill.md).

**Test.** `EngineLimitsTest.aSortIsNotBlamedForTheSpillSpaceThatAnotherHolds`, `aSpoolIsBlamedOnlyIfItAloneHasFilledTheSpace` and `aSortOnDiskIsBlamedOnlyIfItAloneHasFilledTheSpace`.
