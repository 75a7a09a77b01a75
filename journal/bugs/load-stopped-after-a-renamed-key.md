# `load` stopped at its old files once a required column was renamed

**Found by** an independent tester (a model), as a plain user.

**How it showed.** After `RENAME COLUMN` of a primary key, the same load with `--skip` failed with "a value is required", and never reached its new files.

**Cause.** NOT NULL was checked before anything asked what earlier runs had written.

**Fix.** A file that lacks a required value is compared with its producer's batches under the table's earlier schemas, and counts as loaded if they hold all of it.
If they hold a part, the load says how much, and that the old name lets it finish. Leaving out the check for skipped columns would have sent the rest without a key.

**Cost.** A refused file of this kind now leaves its producer's ID in the cluster.

**Tests.** `WholeFilesTest.aLoadedFileStaysLoadedWhenARequiredColumnIsRenamed` and `aPartOfAFileIsNotTakenForAllWhenARequiredColumnIsRenamed`.
