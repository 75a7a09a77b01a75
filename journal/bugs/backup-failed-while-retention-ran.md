# `backup` failed while retention was at work

**Found by** an independent tester (a model), on the operator's tools and the store.

**How it showed.** With 40 tables whose rows expired at the same moment, `backup` said that the definitions keep changing. 0.3.0 did not.

**Cause.** Each floor now changes its table's definition, and `backup` needed all definitions to stand still while it chose the versions.

**Fix.** Each table needs to stand still only for its own version, and is not chosen again for a later floor. Taking the later record for all would pair a floor with a version that never proposed it.

**Cost.** None.

**Test.** `SelectionTest`.
