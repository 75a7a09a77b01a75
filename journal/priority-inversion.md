# Real-time threads can freeze a small machine

**The fix is not yet confirmed on running nodes.** A developer (a model) found the fault.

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

## The fix

At most one thread fewer than the node has cores is real-time at once, and the reviewer is not. So whatever they spin for can always run. Heartbeats and the log get the places first. `ThreadPriorityPolicyTest` shows the count.

Keeping them all off one core was only reasoned about: each thread that they start would inherit that limit.

On two cores, all threads but one now have only their niceness, which the second table suggests costs some milliseconds at p99. `bench/floods freeze` is the probe, but has [no valid run](runs-floods.md#the-other-scenes).
Only many machines can show that no sound node is declared down any more.
