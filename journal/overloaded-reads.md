# Reads that kept an overload going

**Problem.** A cold cluster of 300 [never recovered](runs-large-clusters.md#a-cluster-that-never-recovered-from-its-start) from its first reads. Three cold nodes on four shared cores did the same under
200 lookups a second: in 45 s they ran 27,672 statements and saw about 240,000 attempts, and a third of the reads failed. Reading the code gave these causes.

| Cause | Change |
|---|---|
| A node with 512 statements refused the next without a hint, so the client was back within 160 ms | It gives a hint, and the client doubles its pause at each refusal |
| When every node seemed to stall, the client sent each read to three | 256 copies, and then one for eight answers |
| A read that had waited half its timeout for a mirror began on the general path with all of it | One deadline |
| Queries started in order of arrival, so under a long queue each had almost no time left | The newest go first, and none starts with under a quarter of its time |
| When all queries were slow, each second every running one was ended for the next | Only quick queries earn that, apart from one a second. Beyond 24 nodes none is ended |
| A read over HTTP went on planning and waiting after its caller had left | It ends. One on the native port still runs to its deadline |
| Each read of a lagging view did the stage's work again, on up to 512 threads of each node | [A ration](../docs/internals/pieces.md#reading) for each node |
| A node that refused to read pieces was taken for failed, and its share was scanned | The read is refused |

The last two were seen on log nodes of two cores, where a view's lag reached 40 s.

We first served a backlog strictly from its newest end. Closed-loop readers replace each answered read at once, so the old ones would have waited until they failed. Every fourth turn now goes to the oldest.

## Measured

Three cold nodes shared two cores of an idle machine, without mirrors, under a tenth of `halyard`'s rows and twice its lookups, view reads and aggregates, for 55 s. There was one run of each build, with all
changes at once.

| | Outcome |
|---|---|
| Before | It had not ended when it was stopped at 130 s, and printed nothing |
| After | It ended at 129 s, with 11,285 right answers of at most 21,000 due, and none wrong. Acks took 25 s at the median |

**So the overload is bounded, and not cured.** That load is beyond those cores, and the writes fell behind with the reads: the log's threads had 0.15 of the two cores. Half of the trips were wasted, probably on
lapsed leases, and their reads then cost the general path too. Refusing reads does not give the log its CPU while those that are admitted have as much right to it. Nothing here has yet been measured on a large cluster.

## The second attempt: admission before work, and no dearer path in trouble

**Problem.** On three nodes of two cores, one planned restart at half the peak took prompt lookups from 7,424 a second to between 12 and 3,385, for the 80 s until the load paused. Twelve scans took the lookups' p99 from 18 ms to 3.4 s.
The load was 100,000 rows a second, a dashboard, and an open-loop flood of lookups that are too many for a mirror. Every figure is from a single run without real-time priority, on eight cores of a machine whose other cores were busy.
The peak itself moves by a factor of two within a run, as the files grow and merge.

### The causes

The guess was that trouble moves reads to the general path. That was true for ten seconds, and was one of five causes.

| Cause | How we knew |
|---|---|
| Declined trips flooded the general path | 7,283 declines a second, in the second ten seconds after the restart. A minute later there were none, and the cluster was still down |
| Retries tripled the load | 21,000 to 30,000 refusals a second, for 7,426 reads |
| The restarted node stayed cold | It was saturated for all 80 s. Its compiler has one thread's share among all that are busy |
| The client's map of open calls took quadratic time | 85% of a flooding client's samples were in `IntObjectHashMap.removeAt`. Consecutive IDs form one run under linear probing. Nobody had guessed this |
| When a node stops, the second copies of its newest files are missing | 113 declines a second on each other node, and each made up to 63 more reads skip trips |

For the scans we read the cause from the code: any start time made a query short, and a lookup that met nine pages counted as a long task and waited for the scans' memory, on one of the four threads of all lookups.

### Each step

The builds were cumulative, so a row's gain is its own only where the others do not touch that scene.

| Step | Outcome |
|---|---|
| Retry budget, `ReadQueue`, and busy reads wait out a late node | No lasting collapse: normal 30 s after the restart. But about 53,000 reads failed. At 45,000 a second, 5,600 were prompt, with the nodes a fifth idle |
| Twice the trips while full ones wait | 10,400 prompt at 45,000. The step test's peak was 18,600, against 14,900 before |
| Trips fetch missing files, and misses are not multiplied | Declines at the stop fell from 113 a second to none, and no read failed in that restart |
| A chained map of calls | Before it, a one-core client at 45,000 a second got no prompt answer for many seconds in two runs of four. After it, in none of two |
| The client sheds a flood of mirrored reads | Before it, nothing was prompt at 188,000 view reads a second on one-core nodes, or afterwards, and the client's heap filled. After it, 181,000 of 300,000 were, on two-core nodes |

| Scene, with all steps | Before | After |
|---|---|---|
| Lookups at three times the peak, one-core nodes | Not run again; reported as none prompt | 6,655 prompt of a peak of 5,488, write p99 31 ms. An earlier build: 5,050 of 7,380, and 49 ms |
| The same on two-core nodes, just after a restart, from a client that had one core | | 8,900 of 19,300, and 9,200 of 14,900. Write p99 41 and 64 ms |
| Lookups that DuckDB finishes | | 409 of 405, and write p99 112 ms. Half the places are now used in an overload, which was not measured |
| Searches; aggregates that share nothing | | 17,300 of 14,200; 159 of 151 |
| View reads | | Write p99 48 ms. On cold one-core nodes it was 196 ms |
| Twelve scans without a start time: lookup p99; write p99 | 137 ms; 87 ms | 81 ms; 61 ms, with a build running on the same cores. In a second run **257 ms**; 92 ms, for no cause that we found |
| With a start time | 3,355 ms; 118 ms | 23 ms; 22 ms. Then 64 ms; 48 ms |
| Cores in use during those scans, of 7; scans finished in 25 s | 6.9; 68 and 48 | 5.5 to 5.9; 52 and 39. Then 6.7; 42 and 38 |
| Peak of mirrored lookups by `bench-reads`, two runs each in turn | 63,500 and 64,600 | 87,100 and 58,400 |
| A planned restart at half the peak | Down until the load paused | No failure in one run, at 7,400 a second. In two others a third to a half of the reads failed for 10 to 30 s |
| `kill -9` and return | | No failure, and p99 under 100 ms after 3 s. It was 200 ms again while the node took its duties back |

**The restart's target is missed.** Every trip needs the restarted node, which for half a minute serves about 5,000 lookups a second. No queue hides that. The node must be warm before it takes duties.

### Options

| Option | Verdict |
|---|---|
| CoDel as it is: shed whenever the least wait stays over a target | Reasoned only. It refuses the backlog of a failover, and any closed-loop crowd, whose queue always stands |
| **Shed when the queue has stood and grown for 3 s** | Chosen. The price is those 3 s, in which refusals take over a second |
| Forget a queue as soon as it is empty | Built, and wrong. A 200 ms pause of the client ended the shedding, and half the refusals took over a second |
| Newest first while shedding, too | A unit test showed reads left behind for over a second. A shed queue is short, and is served in order |
| Give a share of a busy node's reads to the general path | Reasoned only. A hundred a second cost a cold node its cores, and do not move the p99 |
| Read the slowest node's files from their second copies | Built ("Try reading the slowest node's files from their second copies"). The writer of a large merged file had 0.48 cores of reads where the others had 0.1. It evened the CPU somewhat, but the peak was 14,900 against 19,300, and after a restart 5,000 were prompt either way |
| Refuse mirrored reads only on the node | Reasoned only. A refusal costs about half an answer, and the queue stands in the sockets. Other clients than Java's wait for each answer |
| The client sheds after 1 s | It refused half of 137,000 a second while the nodes were half idle, probably after its own collector's pauses. It waits 2 s now |
| `nice` for the node's own threads | Reasoned only. A thread passes its niceness on, and pools and the carriers of virtual threads grow from whoever calls them. So only the SQL process has low threads |
| `nice` for seals and merges | Not built. A lookup's cost grows with the files, so starving merges would feed an overload. Their floor is an ordinary thread's share |
| `SCHED_IDLE` for long queries | Reasoned only. One that holds a lock of DuckDB's, or is cancelled, must still get to run |

### Left

- Callers of one statement share its line of trips, so under a flood 40% of a quiet dashboard's lookups of that shape failed.
- A saturated node can stay cold without a restart: one served half of 9,000 a second for 24 s, with the others idle. Fewer reading threads might leave its compiler more.
- The gains of `nice`, of the room for short tasks and of the bytes rule were not measured apart.
- Clients of 0.4.0 keep their quadratic map and unlimited retries.

## Refusals without an overload

**Problem.** A Java program began 2,000 joins at once on three two-core nodes. The client of 0.4.0 got all answers in 20.7 s. With the retry budget, 1,533 failed and the program was over in 7 s.
The nodes' queues hold 128 each, and a burst needs many retries for each answer. But a burst ends by itself, so a budget protects nothing there.

| Option | Verdict |
|---|---|
| A larger budget, or one that each new read adds to, as in Finagle | Reasoned only. A slightly larger or slower burst spends it too |
| Hold refused reads in the client until the budget has a token | Reasoned only. In a flood they would fail late, and not at once |
| **Charge it only after the caller has begun more reads than were answered for 2 s** | Chosen. It is the nodes' own test of an overload. All 2,000 were answered in 20.5 s. A flood's retries are free for its first 2 s, in which a queue of trips does not yet shed |

Reading the code found another. A queue looks at its last half second only when it is used, and the general path does not use an empty one. So an overload that ended abruptly on a node with no
other queries was still in force ten minutes later, with room for two reads. An empty queue now forgets it.

We guessed that places would leak after cancels, timeouts and broken connections, or that a key with one place would be refused its next query. Neither happened. Nor did a read fail at 900 lookups a second through
pauses of 1 and 5 s and a kill, or in a cold node's first burst of 100.

### The scenes again

These are single runs with the new rule for the budget, on eight cores of a machine with a load average of 45 to 130. The dashboard's answers were checked, and the floods' were not.

| Scene | Outcome |
|---|---|
| Three times the peak, one-core nodes | 3,409 prompt of a peak of 5,488, which is 62%. Write p99 88 ms, then 39 ms. 55% of the dashboard's lookups failed |
| The same on two-core nodes, 75 s after a restart | 4,934 of 14,852, which is 33%. Write p99 96 ms |
| A planned restart at half the peak | 1,188 of 7,426 were prompt at first, and all only after 50 s |
| Twelve scans without a start time, and with one | Lookup p99 100 ms and 36 ms, and no dashboard read failed. 50 and 40 scans ended, on 6.9 of 7 cores |

In the first three, one node was saturated while the others had a fifth to a half of their CPU idle.

To see what the free retries cost, one-core clients with each rule took turns at 44,000 lookups a second, for 14 s each, on the same two-core nodes. In that order, the prompt answers a second were:
new rule none, old rule 3,304, old rule 11,804, new rule 17,755. The order mattered more than the rule, probably since each client's first flood runs cold code, so a cost is neither shown nor ruled out.
The client of 0.4.0 got no prompt answer, and none 14 s later at 7,000 a second. Another client's lookups did not fail meanwhile, and the write p99 was 161 to 194 ms.

## Fair turns, and a throttle in the client

**Problem.** A flood's queue refused quiet callers of its statement too. And when `bench/scenes overload` first ran, 39% of the peak was prompt. The nodes refused 680,000 reads in 30 s, each after three threads had parsed, bound and queued it.
One node then answered its peers' probes so late that it was found slow, and the other two carried everything for 16 s.

The generator had also kept only 8,192 reads open, which on small nodes is a crowd that waits, and no flood. A steered run now keeps 262,144. Both runs below have that.

| Option | Verdict |
|---|---|
| A `ReadQueue` for each caller, as in FQ-CoDel | Reasoned. A thousand thin callers would overload a node while no queue of theirs grew |
| **One verdict for the queue, with turns and shares by caller** | Built. A caller is a connection of the native port, or a key's session or request elsewhere. Without a key of their own, HTTP and PostgreSQL callers count as one |
| Make refusals cheaper on the node | Reasoned. The socket's thread would still read them all |
| Refuse with a probability, as in Google's adaptive throttling | Reasoned. It still sends twice what is accepted |
| **Once a statement has spent the retry budget, the client keeps only 150 ms of its answers open** | Built. Only the nodes' own verdict starts it, so bursts and failovers are treated as before |

Single runs on three one-core nodes of a busy machine, 40 s after one of them came back on duty, whose compiler still took a fifth of its core. The peak was 9,654 in both, and one core made the load. Every answer was checked.

| At three times the peak | Fair turns | With the throttle |
|---|---|---|
| Prompt, as a share of the peak | 39% | 85% |
| Refusals by nodes | 680,000 | 12,500 |
| Refusal p99, ms | 2,785 | 791 |
| Write p99, ms | 270 | 61 |
| Failures and p99 in ms, from 5 s after | 75; 319 | 0; 66 |
| Another caller's p99, ms | Not measured | 294 |

The second run also had the denser warm-up. In its first 5 s only 2,131 a second were prompt, and then 7,083 to 11,985. A flood from other clients can still get a node found slow.
