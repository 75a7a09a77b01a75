# A piece names the rows that it could not compute

**Problem.** A view's pieces count every row that was written, and reads subtract the dead ones. A row on which the view's SQL fails cannot be counted.
[The first fix](bugs/view-stopped-at-a-dead-row.md) left such a row out once a saved list had it as dead. The piece did not say so. Only the list's lack of partials kept reads away from it,
so while lost lists were being made again, a read at an earlier cut could lack the row instead of failing. A live failing row stopped the view, and its watermark was `null` under every later leader.

**Decision.** From feature level 7, a piece's footer names the ranges that it lacks. Reads already compute from rows whatever no piece covers, so these ranges are only added to that set.
It no longer matters whether the row is dead. `SavedDeadRows`, `DeadRowCheck` and `FailingRows` are gone. All options below were reasoned about, and only the chosen ones were built.

| Question | Options | Chosen |
|---|---|---|
| Where the ranges are kept | In the manifest, they would again be in another object, and batched reads would need them on the wire | In the footer. The manifest gives such a piece no bounds, so that no read prunes it |
| How exact they are | Exactly the failing rows costs a statement for each, and an unbounded list if every other row fails. A whole step makes each read scan up to 16M rows | Halving finds up to eight rows in a step, and its other failing parts are named whole. That is right too, since a read computes the sound rows in them |
| How many a piece may have | A piece cannot give up part of its rows, so ranges cannot be widened later | A merge with over 1,024 is left uncomputed as a whole |
| Below level 7 | Keeping the old mechanism would keep its hole | No piece is made, and the view stops at the row. The two guards that keep reads from old pieces stay, and the raise replaces those pieces |

**Costs.**

- A view that fails on a live row is no longer `behind`. Its reads give the error, and a wait for it returns.
- A read of such a piece always scans its uncomputed ranges, even after their rows have expired.
- A scan's filters may keep rows that fail them. A read that does not want the failing row can then get its error. That was already so for any range without a piece. Our first test assumed exact filters, and failed against the model of a table, which applies none.
- Below level 7, the hole with lost lists remains for pieces that an earlier release made.

**Tests.** `UncomputedRangesTest`, and the tests of `DeadRowFaultsTest` whose names begin `aViewPasses`.
