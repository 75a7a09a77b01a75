# A large loan shut out small ones

**Found by** an independent tester (a model), on the node.

**How it showed.** With open COPYs of 6 and 30 MB on a node of 384 MiB, about 50 of 260 follows got `OVERLOADED`.

**Cause.** The [fix for fixed caps](fixed-caps-had-no-share.md) cut the share of waiting statements from a 64th of `node.memory` to a 256th, and had them borrow the rest. One large borrower can exceed the limit for a crowd, and then nobody else got a lasting loan.

**Fix.** Small loans may add up to a 64th of `node.memory` beside large ones, within the same ceiling and only of heap that is seen to be free.

**What failed or was guessed wrong.** A loan was taken to be as sure as a share.

**Cost.** A mixed crowd can borrow a 64th of `node.memory` more. Beside a large loan, follows still do not reach their own limit of a sixteenth.

**Test.** `HeapBudgetTest.aLargeLoanLeavesSmallOnesASixteenth`.
