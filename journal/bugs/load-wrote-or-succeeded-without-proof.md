# `load` wrote again, or reported success, without proof

**Found by** an independent tester (a model), on `load`.

| How it showed | Cause | Fix |
|---|---|---|
| `--again` doubled a file while the store was down | A lookup that failed looked like "rows are missing" | A loss is proved or not, and only a proved one is written again |
| After an UPDATE or REPLACE WHERE, a rerun advised `--again`, which undid the change or doubled the file | A row counted only in the file's partition, and an edit's rows lie in another | A row counts wherever it lies. Under a key, so does a row of its version or a higher one |
| Corrections that emptied a column were "loaded", and invisible | A batch leaves out a column that is all null, and so did the lookup | Such a column must be null in the table |
| Deleted rows were "loaded by an earlier run" | A null matched any value in a column that was ever added | The last batch's checksum tells the schema that it was written under. Only columns that came later are left out |

Whether a keyed row won is another question than whether it was removed, and they now have a lookup each. A row of the same version in another partition can be earlier or later, which its values do not tell.
So a load that has seen its rows win leaves a marker, and a rerun does not ask again.

A file whose column was dropped was told to pass `--again`, which that path ignores. It now gets the advice for a failed lookup, and sets its markers.

**Left open.** A file that 0.6.0 loaded has no marker of having won, so after an UPDATE that keeps the version its rerun can stop, though it writes nothing.

**Cost.** `--again` stops where it cannot read, so a key that may only write cannot use it after a DELETE. A keyed file leaves one more producer ID.

**Test.** `RepeatedLoadTest`.
