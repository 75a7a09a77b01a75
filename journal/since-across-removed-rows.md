# `since` fails when retention or an ERASE has taken its rows

**Problem.** A read with `since` left out the rows that retention had taken, and said nothing. The changes of a view were computed with both cuts less the erased rows. So a client that held a group of 10 + 20,
after the 10 was erased and a 5 came, was told -20 and +25, and had 35 where the view had 25. Both were documented, and both are wrong answers.

**Rule.** `CUT_EXPIRED` if a floor or an ERASE has taken rows that the read would give or take back, unless the caller passes `without_expired` or `without_erased`. A follower that keeps up must not be stopped by retention.

## Did a floor take a new row?

A floor is a time and the durable end of every partition. It names yesterday's rows along with those of seven years ago. The options were reasoned about, and only the last was built.

| Option | Verdict |
|---|---|
| Expire if the floor's positions meet the read's, as `at` does | Every hourly job and most followers would stop once a day |
| Store with each floor the last position that it took | A new format, so nothing below level 7 or for floors that exist. Files' bounds are too loose once they are merged, and it cannot answer for a DELETE's rows |
| **Count the rows that are left between the cuts** | Chosen. Positions have no gaps within an epoch, dead rows stay stored, and replicas know where each epoch ended. A DELETE's rows are counted by its positions |

It costs a scan that counts, only in a read that has a floor between its cuts. It errs toward `CUT_EXPIRED` in three cases: a filter on another column than the time, a DELETE without positions or with over 4 MiB of them,
and rows of the range that an ERASE has removed from the files when the caller passed only `without_erased`.

## Rows that come too old

Their floor was in force some hundred milliseconds after they were durable, so a follower of `durable` that paused at all would now be stopped by one meter with a wrong clock.

| Option | Verdict |
|---|---|
| Owe no row that was already too old | It was acknowledged and could be read, and the count cannot tell it from others |
| Hold floors for registered followers | Followers are stateless calls to any node. It needs a lease and a message |
| **Wait `retention.grace` (5 s) before announcing a floor** | Chosen. It also says what keeping up means. With a primary key, a floor is extended to rows that came meanwhile, and waits again only if there are such. Reads cost more and late rows are refused during that second wait |

## Changes

For a table, retention stays outside changes: a row that the caller had read and that then expires is not taken back, or every follower would stop daily. An ERASE of any row of the earlier cut does expire `changes`, since a copy would keep that row.

For a view the two halves of the rule conflict. If it does not group by time, each floor shrinks its groups, so a follower is either stopped or has a wrong copy.

| Option | Verdict |
|---|---|
| Expire only if a changed group had removed rows | My first plan, and wrong. The floor passes in a read that touches no such group, and the next read's cut already has the floor |
| Give the true difference, with the removed rows taken back | The rows have left the files by then, and bills by `sum(_sign * wh)` would refund them |
| **Expire at each new floor** | Chosen: a right answer comes first. A bill passes `without_expired`, and gets what it got before |

A view that groups by time loses its oldest groups as a table loses rows, so there the first option is used. What remains: a bucket across the floor shrinks unreported, so the manual tells a copy to drop it.

That rule stopped a follower whenever two rows came too old, one before its cut and one after: the first one's floor was new, and the second one's group lay before it.
Telling whether that very group had lost a row needs the removed rows, which a merge may have dropped. So a floor that only repeats the time of one in the `since` cut now expires no view that groups by time.
Such a floor takes rows only from groups that the manual already tells a copy to drop, and a sum of the changes still counts each of their rows once.

## The error is final

`RunningQuery.blameless` turned `CUT_EXPIRED` into `UNAVAILABLE` for any statement without `at`, which clients retry. Errors that a retry would get again now come from `RunningQuery.expire`. Only a floor that overtakes a running scan is still `UNAVAILABLE`,
and `tidewater follow` now retries that.

**Tests.** `SinceExpiryTest`, `ViewChangesTest`, `KeyedFloorsTest`. The fault checker reads since a cut until it expires (`RetentionExact`), and demands the error of changes across an ERASE (`CorrectionsExact`).
`ViewChangesTest` compared changes across removals with the old rule. It now asks for that with the two options, and demands the error without them.

## The recorded load's checker

An independent tester's (a model's) checker of recorded calls modelled the old rule, so a copy was ported.

| Part | Before | Now |
|---|---|---|
| An answer with `since` | Equals the model without the removed rows | The same, and no removed row may be one that it owed, unless it passed that option |
| `CUT_EXPIRED` with `since` | Always a violation without `at` | Only after an ERASE or a floor that took such a row, and not with that option. A follower whose last read began under 5 s ago may not get it from retention |
| `CUT_EXPIRED` with `at` | Excused by any later ERASE, or by retention | Not if the read passed that option. Without `without_expired` the answer must have the floors that were asked for |
| The load | Never passed the options with `since` alone | Half of such reads pass each. A follower passes both for one read after it has expired |

One run of 80 s, on three nodes and without faults, had 14,505 calls. The new rules held for 397 answers with `since` and 35 expiries. No follower was stopped by retention, though three in eight batches of its table came at or past their age.
The run still failed, by a gap in the model that this change did not touch. An ERASE of a keyed table that also takes late losers answers with a later cut than its condition's boundary, and the checker takes all matching rows up to that cut for erased.
The rows that it missed had all been written while that ERASE ran. A second tester (a model) confirmed that the checker was wrong, and mended it: that run then went from 215 violations to none.

Another tester's script compared `changes` across an ERASE with the old rule. Its copy passes `without_erased` for that comparison, and demands that the same read without the option fails if an earlier row was erased.
