# One DELETE or ERASE made every read of its table fail

**Found by** an independent tester (a model), who followed other testers' leads. It showed three forms.

**How it showed.** The statement succeeded. Then scans, views and searches failed with its condition's error, `resolved` stood still, and an ERASE's rewrite failed every second. No statement cured it.

| Condition | The row that failed |
|---|---|
| DELETE with `zone <> '' AND hour(ts AT TIME ZONE zone) = 1` | Was there, with an empty zone |
| ERASE with `id = 1 AND hour(ts AT TIME ZONE zone) = 1` | Was another meter's |
| DELETE with `code::INTEGER IN [...]` | Came later, with the code `n/a` |

**Cause.** The stored text relied on TRY, which passes on some kinds of error, and inside which an AND spares no operand. DuckDB also turns a long list into a join, whose key it computes outside any TRY or CASE.

**Fix.** Only conditions made of a short list of forms stand in a read's SQL. All others are tested apart, where a failure can be narrowed down to its operand and its rows. See [stored conditions](../../docs/internals/stored-conditions.md). The stored text is unchanged, so tables that were already unreadable are cured by the upgrade. That was shown on real nodes, with their disks, for six tables.

| Option | Verdict |
|---|---|
| Guard each function that escapes TRY | The tester found many, and an upgrade can add more. It cures no table |
| A function in the SQL process that catches errors | Nodes of the earlier build would get fragments that they cannot run |
| Run inline, and fall back after a failure | Rows may have left by then, and the error may be the reader's own. Only the statement's proof does so, since it just sums |
| Only split the batch | One statement for each failing row. A guard such as `zone <> ''` can stand before millions |
| **Narrow by boundary, replacement, earlier conditions and other operands, and then split** | Chosen |

**Cost.** For such a condition the rows come to one node, and the query is not split, until `resolved` has listed them or the files are rewritten. With `md5` on 2 million rows that took about 1 s, against 0.2 s for `id = 5` inline (one run, three nodes on four shared cores).

**What is left.** An ERASE whose condition fails on many deleted or expired rows still tries them one by one.

**Tests.** `DeleteConditionsTest.everyKindOfReadWorksBesideManyRowsOnWhichTheConditionFails` and `replacedAndLaterRowsOnWhichTheConditionFailsLeaveAKeyedTableReadable`, `StoredConditionsTest`, and `ReleasedDataTest.tablesThatStoredConditionsHadMadeUnreadableCanBeReadAndErasedFrom`, on a store that commit 5a5a387d wrote.
