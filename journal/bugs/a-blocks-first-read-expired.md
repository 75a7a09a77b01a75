# A transaction's first read expired

**Found by** an independent tester (a model), on the core.

**How it showed.** With no fault, the first SELECT of a PostgreSQL block now and then got `72000` beside an ERASE, though it had named no cut.

**Cause.** The port chooses the block's cut, and then runs the read `at` it. An ERASE in between expires that cut.

**Fix.** Nobody has seen such a cut, so the read chooses another. After five it gives `40001`, which drivers retry. Giving `40001` at once would be simpler, but would fail a plain read.

**Cost.** None.

**Test.** `TransactionBlockTest`. It tests the new method, so only the tester's script was seen to fail without the fix.
