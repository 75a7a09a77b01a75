# The outside scripts on 0.6.0

Independent testers (models) have left 267 scripts, each of which showed one bug of an earlier release, and some loads with judges of their own. They had not been run as a whole since edits, sorted days, packed batches and level 7.

## On the release

At `bc3df33cb`, 266 of the 267 held, 11 of them as [replaced](#replaced). One change to the product came later, `d6de47086`, which refuses more nested casts.
The four timed scripts of `peak` had eight cores to themselves. The others ran 8 to 14 at a time on saturated cores, each in its own network namespace, and each in its default form only.

| Folder | Held | Folder | Held | Folder | Held |
|---|---|---|---|---|---|
| answers | 8 | lake | 8 | record | 4 |
| backlog | 2 | leads | 10 | reports | 16 |
| clients | 19 | loading | 7 | rights | 5 |
| connectors | 4 | log | 8 | soak | 7 |
| crowd | 9 | operator | 11 | specs | 4 |
| disks | 7 | outside | 11 | splits | 3 |
| erase | 5 | overload | 3 | sql | 15 |
| faults | 10 | peak | 6 | status | 4 |
| guards | 17 | pgport | 8 | stress | **6 of 7** |
| history | 11 | procedures | 3 | upgrade | 1 |
| keys | 4 | protocol | 11 | user | 6 |
| | | reads | 9 | work | 4 |

**The miss** is `restart-with-many-views`, which wants a quick read within 3 s of a restart with 120 views. It missed that now and then in 0.5.0 too. It is a known issue without a test, since a test would have to time it.

| Commit | Cores | First quick read |
|---|---|---|
| `8084470d0` | Ten, with five other scripts | 7.4 s |
| `8084470d0` | Ten, with one other | 2.1 s |
| `bc3df33cb` | Eight, of which three other scripts filled four | 7.9 s |
| `bc3df33cb` | Eight, idle | 1.8, 2.3 and 1.9 s |

**Loads.** Ten ran there for about a minute each, and nine held. `history` ended broken, with one violation of "a result's cut lies before none of its tokens" in 1,388 checks.
That read passed both `since` and `at`, from the table's first seconds. In two partitions `since` named the first epoch's start record, with no row before it, and `at` named no position.
So no row lies between the two, the cut was the one asked for, and the checks of the answer's rows passed. The judge compares positions as numbers and expects a refusal.
A second reader (a model) decoded both tokens and agrees that the judge is wrong: `CutChooser` means to compare tokens by the rows that they cover. The judge was neither changed nor run again.

## The first pass

At `8084470d0`, all but `peak` ran, six or seven at a time on ten cores, and so did 24 loads. Of the 261 scripts 248 held as written, 10 had lost their scene, and 3 ran out of time. Of the loads 15 held, 8 had to be ported, and 1 ran out of time.

It found one wrong answer, [in SHOW CREATE of a view from 0.4.0](bugs/show-create-changed-an-old-views-dialect.md). The nodes' logs also showed that a node which stops in a store outage said that the store was back. Both are fixed.

| Out of time on saturated cores | Then | With one other script |
|---|---|---|
| `concurrent-selects-end-nodes` | The first round's 32 answers broke off after their 60 s, and the third round met the script's limit of 230 s. No node ended | Held in 91 s |
| `merge-of-skewed-rows-ends-nodes` | 69 of 70 batches were written within 110 s. No node ended | Held in 92 s |
| `backfillload` | It had reached its reads of earlier cuts at its limit of 80 s | Held in 59 s |
| `restart-with-many-views` | See above | |

## Replaced

Each was changed on a copy. Another tester (a model) read the changes and found none less strict, given what the changelog intends. The two that are marked * came later, and add the same call of `trust-disks`.

| Intended change | Scripts and loads | The copy |
|---|---|---|
| Voters that all restart in a store outage wait for the store | `restart-with-a-full-log-never-drains`, `power-loss-in-outage-hides-backlog`, `recent-rows-unreadable-after-restart-in-outage`\*, `view-waits-for-the-store-after-restart`\*, `outagematrix`, `pageload` | Runs `trust-disks`, so it no longer shows an unaided restart. The first also held in a form that waits for the store |
| Tokens of 0.4.0 are refused | `erased-is-reached-while-the-old-cache-has-the-rows`, `upgrade_and_restore`, `upgrade_with_stored_statements` | Runs `token adopt` |
| The sink refuses Connect's `JsonConverter`, and `errors.tolerance=all` with unknown converters | Three scripts in `leads`, `sinkhistory` | Uses `ExactJsonConverter`, and names the other converters |
| [`since` expires across removed rows](since-across-removed-rows.md) | `erase-under-faults` | Passes `without_erased`. Without it, the read must expire if a row of the earlier cut was erased, and may only after an ERASE |
| The same | `history` | Passes `without_expired`, so it never meets the default error |
| A DELETE is an edit, and no schema version | `keyload`, `backlogload` | Reads the count of edits from the cut. The old judges called right answers wrong |
| A view's changes are whole groups | `keyload` | Compares each group in place of sums |
| A node's time off duty doubles with each relapse | `stale-read-brings-back-deleted-rows` | Starts a new cluster for each of its five rounds |
| An outer ASOF join is right where one DuckDB is not | `asof-outer-join-hangs` | Has the truth written out. With an empty left side, DuckDB gave two of the three right rows |

## Not run

Two loads start at level 5, which this release no longer runs: `raisedload` and `upgradeload`. The long recorded load is another tester's. Fourteen loads ran only in the first pass, and the console's steps not at all.
