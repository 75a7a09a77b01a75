# Work that was set aside for a release of fixes

**Problem.** The first candidate for 0.5.0 failed its tests, and testers then showed 77 bugs in the code before it. The release was given over to correctness.
The candidate's fixes, tests, manual and class names were worth keeping. Its feature and its changes for speed had hardly been tried under faults.

Its commits were lost, so it is one commit, `19612d3e`. Hashes in its journal entries, such as `87a135ba`, name builds that this repository does not have.

| Option | Verdict |
|---|---|
| Start from `5a5a387d`, and pick the fixes | Each was written among 362 renamed classes, and the new manual would have gone too |
| **Take it whole, and then take changes out** | Chosen. With names and comments masked, 1,283 changed files came down to about 160, which could be read |

## What was taken out

Revert a commit to bring its work back. The entries named describe the code with that work in it.

| Commit | Work | Entry |
|---|---|---|
| `0a87eba1` | `CREATE TABLE AS`. An ERASE did not reach its staging table. It is back as [an edit](edits.md#added-rows), which an ERASE fails | [create-table-as](create-table-as.md) |
| `a7a7c845`, and the two later commits on pacing a backfill | A surging log's short ring, late writeback, held merges, spare files that go one a second, and fewer seals after a leader's move | [disk-traffic](disk-traffic.md), [runs-scenes](runs-scenes.md) |
| `f2f70b68` | Less inlining, and task queues that cannot spin. All three cold starts with those queues had frozen | [row-path-roofline](row-path-roofline.md), [priority-inversion](priority-inversion.md) |
| `a0fc56c2` | Lookups that go on while a mirror is made | [runs-scenes](runs-scenes.md) |
| `d04394af` | The search of packed keys, and a shortcut for plain times | [runs-scenes](runs-scenes.md) |

Late writeback, holds and the slow deletion of spares [are back](disk-spells.md), in another form.

## What stayed

[The hubs' budgets](hub-budgets.md), the nodes' flood gate and hints that grow with an overload's age look like speed work. But each stops work that multiplies until calls fail, so they count as fixes.

**What went wrong.** The masking took `null` for a name. So one argument that had become `null` was missed, until the linter found its parameter unused.
