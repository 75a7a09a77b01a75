# Tests make their premises true, and are not run again until they pass

**Problem.** A release failed CI once, because a query that had to fail succeeded. Its test killed "the only node with the file", but since
[the second warm copy](second-warm-copy.md) another node has one two seconds after a merge. Another test had hung once, and 250 repeats had shown nothing.

| Option | Verdict |
|---|---|
| Let the build repeat a failed test | Not tried. The hang led to a real fault, which a repeat would have hidden |
| Repeat tests on a quiet machine | The 250 repeats |
| Run the suite at the lowest priority on a busy machine, at load averages of 100 to 270 | Found four tests that needed an answer within 0.6 to 30 s, and the checker's overload |
| Delay each fsync at random, through a preloaded library | Found [a voter that refused every new term](voters-and-old-disks.md), once a second voter was also kept behind. At up to 40 ms over the whole suite it found nothing more |
| Read each cluster test for what it assumes | Found the premises below. None of the last three had been seen to fail |
| Compare each class's time with an earlier run | One had gone from 3 to 93 s and still passed: a refusal was being retried until its deadline |

| Premise | Made true by |
|---|---|
| No other node has the file | Waiting for the copy, and deleting it |
| A minute of faults has a successful call of each kind | `check --until`. Some kinds had only one or two |
| Nodes that serve can also vote | Waiting until they say so |
| A stopped node gets its ports back | A range of ports for each test process |

## Few cores

The checker's own clients kept a cluster on two cores from ever answering in time. It stalled before the first fault. In a profile after five minutes, half of a node's
CPU still went to the compilers. On few cores the observers now rest longer, `CheckTest` writes less, and `bin/test` keeps the nodes to the first compiler.

| Two cores of a shared machine, one run each | First recovery | Outcome |
|---|---|---|
| As it was, beside other work | Never | Stalled |
| The first compiler only | 137 s | Passed |
| Longer rests only | 174 s | Stopped by hand |
| Both, and 14 batches a second for 50 | 65 s | Passed |

## Time

Most slow tests wait for leases and timeouts, so test classes run in one process for every ten cores. On a busy machine of 32 cores, the server's tests went from
6.5 minutes in CI to 4.0, and the command's from 6.2 to 4.0.

## The node that answered after it had stopped

`WrongStoreTest` hung again after the change to the voter's gate, so that was not its cause. This time the nodes' health was printed: the third could reach the leader, and had heard nothing from it, neither a
heartbeat nor a log entry. Both travel on one lane, whose thread a node starts when it is first needed.

A node that is refused by its store never needs that lane itself. If the leader first called just as the node was closing, the lane's thread began after the others had been stopped, and nobody stopped it. It kept the
connection, and said for ever that the node had stopped, so the leader never dialled the node's next run. Only nodes that share a process can do that. It was found by reading, and 20 more repeats did not show it.
A closed network now starts no lane.
