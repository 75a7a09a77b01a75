# DELETE and ERASE store what they found

Both used to keep any SQL condition, and every read ran it again. Independent testers (models) found eleven bugs in that: conditions were rewritten wrongly, changed with the season, failed on other rows, outgrew memory or the definition, and kept a name.
[The first step](bugs/stored-conditions-failed-every-read.md) guarded the conditions, within feature level 5. Level 6 stores positions, as Iceberg and Delta do. [The manual](../docs/internals/stored-conditions.md) has the mechanism.

## Choices

| Question | Choice | Rejected |
|---|---|---|
| How does a read apply positions? | As one more kind of condition. A set is a constant of a Java function in the read's SQL, or is tested in Java on the reading node. Every reader already went through `StoredConditions`, and no message changed | A mask on the scan would let a deleted version come back when it is sent again. Masks now only narrow the search for newly deleted rows. Sets that workers fetch would be quicker beyond 1 MiB, but need new inputs in scans, splits and the engine |
| Is any text kept? | Plain text with large positions, so that deleting a year or erasing 1,000 meters works at any size | Positions alone are simpler, but would refuse statements that worked |
| Is a number a name? | Yes, unless it is compared with the time column. `id BETWEEN 7 AND 7` is as telling as `id = 7` | Telling IDs from amounts by the operator |
| Does an ERASE run as written? | On live rows only, as the proof. Its positions come from the closed, guarded condition | Running it as written on all stored rows. `code::INTEGER = 7` would fail on junk that the user had deleted. So an ERASE keeps its limits of 256 KiB and of uncorrelated subqueries |
| Which rows does an old DELETE get? | All stored rows that meet its text, which needs no resolving and changes no answer. Live rows alone if the text fails or is in doubt | Always resolving, which brings a keyed table to one node up to 200 times |
| Do wrongly hidden rows come back? | Yes. The guards inside a user's TRY can be undone exactly. A zoned `TIMETZ` is tried in four seasons against what the statement recorded | Freezing today's reading. That would also throw away the lists of dead rows, which are often the only trace of the right season |
| Does an ERASE count expired rows? | No, but it lists them | Counting them would make the answer depend on how far merges have got |

An earlier note held that the preview's guards cannot be told from TRYs that a user wrote. They can: it wrapped every operand exactly once. Level 5 of this build adds a second TRY where a user's own would look the same.

## What failed

- The first size rule kept an ERASE's text only if it was short and had no subquery. By arithmetic, a day's customers in a year of readings would then get `TOO_LARGE`. The rule now looks at the closed condition.
- The first plan converted DELETEs before any rewrite, so that the scrub would take their old text. That would hold an ERASE back for up to 200 scans, and the controller's log would keep the text anyway.

## Cost

- A statement brings the position of each of its rows to one node. A DELETE scans once instead of twice.
- A DELETE with text or a subquery is refused beyond 32 MiB of positions, and an ERASE that is not plain beyond 8 MiB.
- A read that needs over 1 MiB of positions tests its rows on one node. That is mostly changes, and reads just after a DELETE.
- Converting takes a scan for each old statement, and up to nine for one with a zoned `TIMETZ`. If a DELETE's meaning was in doubt, views and indexes are rebuilt, and [cuts whose rows change expire](bugs/a-mended-delete-changed-earlier-cuts.md).

## Not mended

- The values of a DELETE from before level 6 leave the definition, but nothing scrubs them from the controller's log or from backups.
- A zoned `TIMETZ` gets today's season if neither its last time nor the lists tell another.
- An ERASE whose rewrite began before the raise finishes by its text.

**Tests.** `StoredPositionsTest`, `ConversionTest` and `ReleasedCorrectionsTest`. `DeleteConditionsTest` and `RandomDeletesTest` run at both levels.
