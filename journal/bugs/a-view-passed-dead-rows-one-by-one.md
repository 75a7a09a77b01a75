# A view passed failing dead rows one by one

**Found by** an independent tester (a model), who tried [the earlier fix](view-stopped-at-a-dead-row.md) with thousands of rows.

**How it showed.** Waits for the view took minutes, at about 45 rows a second.

**Cause.** Each row cost some scans, a listing of the store and a piece of its own.

| Option | Verdict |
|---|---|
| Leave out all dead rows | Wrong: one that does not fail may later be subtracted |
| Find the failing rows with `TRY` in one statement | It would have to evaluate just what the view does, or good rows would go too |
| **Read the dead rows once, and try them in memory** | Chosen |

**Fix.** A step that fails loads the lists once. If its live rows pass, `FailingRows` tries runs of the dead ones, and one piece is built without those that fail alone. A repeated value is not tried again.

**Cost.** Each different failing row still takes one small statement.

**Test.** `DeadRowFaultsTest.aViewPassesManyDeadRowsInOneGo`.
