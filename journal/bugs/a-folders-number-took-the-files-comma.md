# `load` read a folder's number by the file's decimal comma

**Found by** an independent tester (a model), on the clients.

**How it showed.** A file with `1,5` in it lay under `kv=6.125`. Every row got 6125, without a word.

**Cause.** A folder's value counted as one more field of the file, so its point was taken for a mark of thousands.

**Fix.** In a folder's plain number the point is a decimal point, and proves nothing about the file. The first fix missed a plus, an exponent and an escaped point, as another tester showed.

**Cost.** `--decimal comma` no longer makes a thousand of `n=1.000`.

**Test.** `FaithfulLoadTest.aFoldersPointIsADecimalPointWhateverTheFileHas` fails without the fix.
