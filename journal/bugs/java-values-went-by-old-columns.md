# A Java producer's values went by columns that had changed

**Found by** an independent tester (a model), on the clients, and a reviewer (a model).

| After | An open producer's value was acknowledged, and |
|---|---|
| REAL was widened to DOUBLE | 123456789.25 was stored as 123456792 |
| `RENAME wh TO old`, and `ADD wh` | Went into `old` |
| `DROP wh` | Was stored nowhere, which the manual allowed |

**Cause.** There were two rules. Forwarded writes were refused for a name that had passed on or a widened REAL. Native ones were refused only for a dropped column whose name was live again.

**Fix.** `AlteredColumns` is the one rule, and the leader applies it to both. The refusal rides with the write, and the log gives it only in place of sequencing new rows, so a retry of a written batch is acknowledged on both paths.
A schema's fingerprint has no types, and is a format. So the rule takes the old type from the batch itself.

A plain rename stops no producer, since the column is still the one that it meant. Nor does a wider INTEGER or DECIMAL, where nothing was rounded, or a column of nulls.

**Cost.** A DROP COLUMN now stops producers that still fill the column, and a running `load`. A transaction that it overtakes must be repeated. Each native write takes one more pass over its columns, which was not measured.

**Test.** `AlteredColumnsTest`.
