# One `nan` made a column of bracketed values negative

**Found by** an independent tester (a model), on file loading.

**How it showed.** With `--create`, the standard errors `(0.25)` and `(0.31)` became -0.25 and -0.31 if their column also had `nan` or `inf`.

**Cause.** Brackets mean a negative only beside a plain number, and any field without brackets passed for one.

**Fix.** A plain number has a digit. Full-width spellings such as `(０.25)` were read as negatives but not doubted as such, and now both go through one function. It costs nothing.

**Test.** `FaithfulLoadTest.csvIsReadAsItIsMeant`.
