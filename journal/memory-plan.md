# One plan for a node's memory

**Problem.** Each part took its own fraction of `node.memory`, and nobody had added them up. Without the mapped log they came to 0.63, of which 0.40
is on a heap of 0.375. The [engine's process](engine-process.md) needs 0.375 and 96 MiB more, so the whole was above 1.

**Options.** These were worked out on paper, and not measured.

| Option | Verdict |
|---|---|
| Keep every share, and give SQL what is left | It would have 935 MiB and not 1,024 at 4 GiB, and the heap would still be overdrawn |
| Count the least sizes too: 64 MiB for HTTP bodies and 160 for PostgreSQL | No node of 1 GiB or less would start. They only let one largest request through, so they are left out |
| **Cut producers from 1/8 to 1/32** | Chosen. Idle ones are now shelved on disk, so this is a cache: 131,072 at 4 GiB |

The shares are now 0.31 on the heap and 0.23 beside it. SQL keeps its quarter from 1.25 GiB up, and gets what is left below that. A node refuses
to start if the sum exceeds `node.memory`, or the heap's shares its heap.

**What it does not prove.** The plan sums budgets. Memory that has none, such as the JVM's own, a partition's state, or the second of two slices that
are sorted at once, relies on the shares seldom being full together.
