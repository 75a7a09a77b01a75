# A cut of a later restore was called invalid, not lost

**Found by** an independent tester (a model), on backup and restore, as a lead.

**How it showed.** One backup was restored twice. A cut of the second cluster, with rows of its own, got `INVALID_TOKEN` as `at` in the first, where every other use got `POSITION_LOST`. No rows were wrong.

**Cause.** Each restore gives a table a schema version of its own, and a cut's schema was checked before its positions.

**Fix.** The positions are checked first.

**What stays.** A cut of another restore that holds only the backup's rows is still refused as `at`. This cluster cannot know which columns the other had under that version.

**Cost.** None.

**Test.** `TokenUsesTest.aShortReadRefusesItToo`.
