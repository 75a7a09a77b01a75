# Following a view with a condition on an aggregate gave nothing

**Problem.** A follower of `SELECT * FROM used WHERE wh > 1000` never heard of a meter that used 600 three times. `since` and `follow` run the statement
on the new rows alone, so the condition saw 600 each time. That was documented, and still no user means it. The same holds for whatever
lets one new row's fate depend on others: windows, self-joins, and the absence of a match.

| Option | Why not |
|---|---|
| Give each changed group's whole value, as a changelog | Today's consumers add the increments up, so they would count twice. It needs its own request option |
| Refuse every aggregate | Billing by increments, which is the main use, is a sum |
| Refuse only HAVING, and WHERE on a view | A subquery, an alias or a join's ON hides the same condition |
| Refuse only under `follow` | A loop over `since` is a follower too. The price of refusing both is that one deliberate read between two cuts cannot have HAVING either |
| **Trace which columns are subtotals, and refuse what is decided by one** | Chosen |

`Increments` walks the statement after plain views are expanded, and into each materialized view's own SELECT. It is no binder: `Lineage` goes by names and
places, and a column in doubt counts as a subtotal, so a mistake refuses too much. It runs before a follower begins to wait, and only for requests with `since` or `follow`.
`LIMIT` stays allowed with `since` alone, where it is how people look at a few new rows.

**Narrowed to `follow`.** It first landed for `since` too ("Refuse what is wrong on increments under since and follow"). That refused a bill that removes the duplicates among one day's
rows with a window, or keeps meters with `HAVING count(*) = 96`. Both are exact, 0.4.0's manual promises them, and there the caller has chosen the two cuts.
A follower's increments are arbitrary, so only there can no user mean it. A loop over `since` keeps the trap, and the manual says what its aggregates see.

**Test.** `IncrementsTest`.
