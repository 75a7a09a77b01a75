# A pipeline's DELETE failed its own INSERTs

**Found by.** An independent tester (a model), on SQL.

**How it showed.** A pipeline with a DELETE and then 20,000 INSERTs, or with a query between two INSERTs, failed with "was altered". The old rows were gone, and no new ones came.

**Cause.** The deferred DELETE ran while rows were held, and raised the schema's version. `HeldRows` compared versions.

**Fix.** It compares the columns.

**What failed or was guessed wrong.** The check allowed only for the version that an ERASE makes.

**Cost.** None known.

**Test.** `test_a_pipelines_own_delete_does_not_fail_its_inserts`.
