# Making the checker find what testers found

**Problem.** Testers found wrong answers in 0.3.0 that hours of the checker had missed. It widened columns but put no values in them, gave each producer ID one holder, and
let no node run on through a restore.

It now has a widener, rivals and witnesses, and the faults `late-news` and `running-survivors`: see [the manual](../docs/internals/checker.md). A row's value follows from its
number, so a read can be judged before the write that it overtook has been answered.

## What it finds in 0.3.0

The nodes ran from that release's jars, with `--lib`. This build's Java producer refuses those nodes, so runs after the first had `--producers 1`.

| Bug | Showed as | In |
|---|---|---|
| [103](bugs/103-status-of-another-holders-batch.md) | `HoldersApart`: rows called written that are not there, and one row with both verdicts | The first ten seconds, with no fault |
| [137](bugs/137-at-a-cut-and-a-later-token.md) | `ValuesKept`: 123456819.125 read as 1.2345682E8, or `INTERNAL` | The same |
| [134](bugs/134-index-keeps-narrowed-values.md) | Narrowed values by search | All three runs with `late-news` |
| [135](bugs/135-watermarks-cut-widened-values.md) | Narrowed values by `follow` and at watermarks, or `INTERNAL` | All three; narrowed in two |
| [136](bugs/136-late-leader-narrows-reads.md) | Narrowed values by lookup and scan, 3 times each | The third: 470 s, three nodes, `cluster.steady_after=200ms` |
| [139](bugs/139-a-survivor-of-a-restore-honoured-lost-tokens.md) | A lost token or cut honoured, 3 times | Both `running-survivors` of the second run |

## What failed first

| First try | Why it missed | Now |
|---|---|---|
| A partition for each node | Probably because a cut takes the newest schema of any leader, which hides one that is late | Two tables in three have one partition |
| One path after another, and cuts of up to 3 s | A late node holds some reads until it has heard, and loses its leaderships after a second | All paths at once, and most cuts under a second |
| The witness looked its row up by key | Probably because a short path answered, and left the node no cut to remember | Mostly a shape that no short path takes |

Survivors serve until the restore replaces them, and no client can tell when that was. So clients wait from the voters' start until those serve.

## Runs of 0.4.0

All had five nodes and all 24 kinds of fault, on a machine of 32 cores at load averages of 15 to 250.

| Nodes' commit | Seed | Seconds | Faults | Calls | Violations |
|---|---|---|---|---|---|
| `af5630d`, with the first tries above | 11 | 1,220 | 63 | 419,307 | 0 |
| `2bd6d82`, with [the follower's fix](bugs/follower-that-left-goes-on-polling.md) | 12 | 1,583 | 83 | 653,975 | 0 |
| `6a4928d` | 368795 | 867 | Not counted | 602,221 | 0 |
| `2b6aa02` | 882018 | 744 | Not counted | 511,297 | 0 |

The first two had `--nodes 5 --rate 60 --producers 60 --set node.memory=1536MiB`. The first added `--set hot.max_bytes=128MiB --set cache.max_bytes=256MiB`, and the second `--tight --finders 4`.

Two later runs gave no violation either. Their counts of faults include each node's clock jump, dismissal and return, and neither drew every kind:

```sh
JAVA_TOOL_OPTIONS='-XX:TieredStopAtLevel=1 -XX:ActiveProcessorCount=8' bin/tidewater check --nodes 18 --partitions 18 --seconds 900 --seed 41 \
  --rate 20 --producers 30 --finders 8 --set node.memory=640MiB --set query.direct_nodes=1 --set cluster.log_nodes=9    # de1c5c75
bin/tidewater check --nodes 5 --seconds 1200 --seed 42 --rate 60 --finders 6 --set node.memory=1024MiB                  # 928468c2
```
