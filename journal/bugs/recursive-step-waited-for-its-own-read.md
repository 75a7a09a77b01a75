# A recursive step that read a file hung the SQL process

**Found by** a developer (a model), while splitting queries. The planner has kept such statements off files since, so users did not meet it.

**How it showed.** The statement neither ended nor could be interrupted.

**Cause.** DuckDB's Parquet scan leaves its reading to a task of its own. A recursive step runs inside another task and then sleeps until the read is done. Our engine has no threads of its own, and lends some only to statements that have used CPU, so nothing ran the read.

**Fix.** Scans read on the thread that runs them (`debug_physical_table_scan_execution_strategy`). The files are local. Recursive statements are still not split, since each step would read the table again.

**Cost.** None measured.

**Test.** `OneThreadEngineTest.aRecursiveStepReadsAFile`.
