# Real-time threads can freeze a small machine

A developer (a model) found the fault. The first fix was not enough, and [the second](#the-second-fix-no-thread-leaves-the-fair-class) does without real-time threads.

**Problem.** In each of two [runs on 300 nodes](runs-300-nodes.md), one log node that nobody had touched was declared down for a tenth of a second. Its writes stalled for over 1 s.

The hosts were the first suspect, but had taken 6 of that machine's 1,000 ticks in those 5 s. Its user time had risen from 150 ticks to 324, and its system time had fallen. The threads `log`, `native` and `peers` had all of the rise.
So real-time threads had spun on both cores for 0.9 s, which is as long as Linux lets them keep all others waiting. They must have been waiting for one of those others.

## The first guess: Netty's queues

Netty's task queues spin while another thread is halfway through an offer. A small program on two cores passed a task through four of its loops every 2 ms.
Beside them two ordinary threads worked and gave the loops tasks, and one at niceness -10 stood for the compiler. Each run took 12 to 15 s, on a shared machine.

| The loops have | Runs | p99 of the delay, ms | Longest in each run, ms |
|---|---|---|---|
| Real-time priority | 5 | 39 to 107 | 111, 156, 165, 175, 208 |
| The same, all on one core | 5 | 0.1 to 0.3, and once 34 | 4, 11, 59, 67, 117 |
| Niceness -5 | 1 | 9.2 | 14 |
| Niceness -15 | 1 | 7.7 | 23 |
| Niceness -15, and a time slice of 0.3 ms | 5 | 1.2 to 6.8 | 4, 5, 8, 8, 57 |
| Niceness -20, and that slice | 1 | 5.3 | 65 |
| **Real-time priority, and `ConcurrentLinkedQueue`** | 4 | 0.3 to 0.7 | 3, 4, 6, 6 |

## Short slices on real machines

"Use a short time slice in place of real-time priority on small machines" built the fifth row. No node on duty was declared down in about 19 minutes of the burst.
In two of them, all 300 nodes changed between the two ways every 10 s. These are medians over the intervals of 5 s:

| p99, ms | Real-time | Short slice |
|---|---|---|
| Acknowledgment, on the median generator | 23 | 24 |
| Write to answer, likewise; the intervals ran from 53 to 148 | 72 | 88 |
| View, on the worst | 106 | 106 |

But saturated nodes seemed to fare worse. With 39 log nodes, half a minute of short slices had acknowledgments at 50 to 250 ms, between two of real-time priority at 30 to 50. An earlier stretch of short slices was as good as those.
And [on 126 nodes](runs-300-nodes.md#three-builds-on-the-same-126-machines), a lost zone stalled writes for 3.2 s, against 1.0 and 1.3. So it was taken out again, and machines of up to four cores got the last row.

## The cause

With queues that cannot spin, two log nodes still froze in 90 s, for 947 and 957 ms. A process that only slept and looked at the clock showed that. So the small program had reproduced a real inversion, but not this one.

The next run had a profiler on every node. Of 14 freezes over 400 ms, 13 had `SharedRuntime::handle_wrong_method` among their hottest stacks, from all kinds of call sites.
So the JVM has barred a method's old code, and its callers look the method up again and again. Presumably the thread that barred it has lost its core before it could unlink that code.
It is not known why the reviewer, which looks four times a second, does not demote them sooner.

It follows the compiler's work, so a warm-up shows it soonest. A probe of that kind beside a few warming nodes would have been the test to run first.

| On the same 126 machines | Freezes over 500 ms in the warm-up | Over 300 ms under load |
|---|---|---|
| Real-time priority | 12 | 1 |
| The same, with the other queues | 18 | 4 |
| Short slices | 0 | 0 |

## The first fix

At most one thread fewer than the node has cores is real-time at once, and the reviewer is not. So whatever they spin for can always run. Heartbeats and the log get the places first. `ThreadPriorityPolicyTest` shows the count.

Keeping them all off one core was only reasoned about: each thread that they start would inherit that limit.

On two cores, all threads but one now have only their niceness, which the second table suggests costs some milliseconds at p99. `bench/floods freeze` is the probe, but has [no valid run](runs-floods.md#the-other-scenes).
Only many machines can show that no sound node is declared down any more.

## The second fix: no thread leaves the fair class

**It froze again.** On [300 nodes](runs-release-clusters.md#the-zone) a leader stood for 3 s while its one real-time thread ran. The first fix had left a core to the others. But since then, two-core nodes had put their compilers and background threads into Linux's idle class while they had room.
A thread of that class loses its core to any thread that wakes, and gets a weight of 3 against 71,755. If it is the compiler, and has just barred a method's old code, every caller of that method spins until it runs again.

A small program showed this. On two cores, four threads at niceness -19 call eight small methods for a moment and sleep for 60 µs. Every 2 ms one method is replaced by a new class, so the compilers are always barring old code. Each run took 30 s, on a shared machine.

| The compilers have | One caller is real-time | Runs | Stalls over 100 ms | The longest |
|---|---|---|---|---|
| The idle class | No | 2 | 10 and 10 | **27 s** and 1.1 s |
| The idle class | Yes | 2 | 0 | |
| Niceness -10 | No | 1 | 0 | |
| Niceness -10 | Yes | 1 | 0 | |

My first try replaced a method every 10 ms, and showed nothing in 12 s. **I had expected the real-time thread to be needed, and the stalls came only without it.** I do not know why. A node was in both states by turns, since a thread lost its real time whenever it was busy.
So the idle class is shown to freeze a JVM, and it is not shown that this was what froze that leader. Both classes were removed, and `ThreadPriorityPolicy` and `SpareTime` with them.

What they had bought was that a thread which wakes does not wait for another's slice. Since Linux 6.12 a short slice buys that too, and needs no rights. Another small program passed a message through four threads every 2 ms, on two cores with three background threads and other people's compilers.

| p99 of the passage in three runs, ms | |
|---|---|
| No priorities | 9.2; 7.7; 19.4 |
| As it was: niceness -19, one thread real-time, the background idle | 7.6; 11.5; 6.2 |
| Niceness -19 | 6.6; 7.4; 7.7 |
| A slice of 0.3 ms | 2.7; 3.9; 6.8 |
| **Both** | 1.2; 12.0; 4.4 |

Those runs are noisy, and only say that slices are no worse. [The first trial of slices](#short-slices-on-real-machines) had cost 16 ms at p99 on 300 nodes, which is the price that we risk.
On [126 and 300 nodes](runs-surge-clusters.md) no survivor was then taken for down as a zone returned. That is two returns, and the slices' own cost there is not known.

### Shares on a full node

One-core nodes had no priorities at all, and now have them. The surge on 15 one-core nodes, with a ring that stood still, then showed what the old shares do to a full node. Each row is one run.

| Shares | Calm write-to-answer p99, worst 5 s | Ack p99 in the surge | Lag of views; of `durable` | Aggregates |
|---|---|---|---|---|
| None | 34 to 189 ms | Up to 13 s | Under 1 s; 26 s | Up to 1.4 s |
| The old ones with slices: requests -19 or -5, compilers, collector and virtual threads -10, seals and steps -5, batched reads 0 | 17 to 149 ms | Up to 3.4 s | **53 s; 61 s** | **Failed** |

The node took rows faster than it could seal them, and batched reads got a third of what they had had. Two-core nodes had those shares, and [at 12M rows a second](runs-release-clusters.md#in-steps-with-120-log-nodes) they failed in just that way.
So there are now three shares. All work that must keep up has -5, the light threads of requests have -15, and merges and scans have 0.

Light threads could at first take 40% of the machine together, as before. On a full core that included the log's and the sockets' threads. They then woke for less work at a time, and took 0.27 of the core for rows that had cost them 0.21 without priorities. Steps and batched scans waited 13 times as long as they ran, against 5.
The limit is now 20%, and a thread beyond it also loses its short slice. A calm leader of two cores uses 12% for these threads, so all of them are still light there.
