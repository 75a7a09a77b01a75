# A DELETE changed its subquery's values

**Found by** two independent testers (models), one on keys and one on rights.

**How it showed.** `address NOT IN ARRAY(SELECT address FROM keep)` matched one row, and the DELETE took all three. So did a subquery with `COLLATE NOCASE`. A NULL of type DOUBLE turned a division into a whole one. ERASE removed such rows for good. Subqueries of rows, maps, infinite times and years past 9999 were refused.

**Cause.** A subquery's result came to Java in its carrier type, lists as JSON, and was cast back from that text. Collations and the types of NULLs were dropped. The statement's own check ran on those constants on both sides, so it could not notice.

**Fix.** DuckDB now spells each value, names its type, and says whether the text reads back as the same value. Collations come from its binder. The statement as written and the stored text then run at one cut, and must give the same positions. See [stored conditions](../../docs/internals/stored-conditions.md).

| Tried or advised | Verdict |
|---|---|
| Run every subquery again in the proof | `IN (SELECT ... ORDER BY random() LIMIT 40)` would always be refused. Such subqueries keep their constants, and rest on the check of each value |
| Scan the whole table for the stored text, and put the surveyed times into it | An ERASE of one meter would read all history. The text's own comparisons with constants hold for it by construction, so they prune that scan |
| Give a row's fields their collations by `cast_to_type` and a typed NULL | DuckDB folds a field of NULL to an untyped NULL. A CASE whose unused branch has the collations works |

**Cost.** A DELETE that matches a row, and every ERASE, scans its rows once more. No format changes. Rows that an earlier DELETE took wrongly stay hidden, and earlier cuts still have them.

**Tests.** `DeleteConditionsTest.aDeleteTakesTheRowThatItsSelectGives` and `RandomDeletesTest`.
