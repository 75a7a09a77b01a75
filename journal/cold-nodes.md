# A node warms up before it takes duties

**Problem.** A planned restart at half the peak rate of lookups made many reads fail or crawl for 10 to 50 s. Every lookup waits for every leader, and the new process led, read files and took clients' reads at once, on code that
needs about 45 CPU-seconds of compiling. See [overloaded reads](overloaded-reads.md).

All figures are single runs of three two-core nodes, on cores that other work shared. No answer was wrong in any.

## What to practise on

| Option | Verdict |
|---|---|
| Call the hot classes with made-up rows | Reasoned. It breaks with every change to them, and fakes spoil the compiler's profiles |
| A hidden table in the real cluster | Reasoned. It loads the nodes that already carry the absent one's share, and the store |
| A small share of the real work | It was there, as the ramp of leaderships. A leader of one partition gets every lookup |
| **A whole private cluster in the process, driven by the Java client and HTTP** | Built. It knows only public interfaces, and borrows the node's SQL engine. The heap had 84 MB live |

It leaves TLS and the PostgreSQL port cold. One of its nodes restarts early on, so that code is not compiled without the branches that a moving leader takes; that gain was not measured.

| First version | What happened | Now |
|---|---|---|
| It ends when the compilers' time stops growing | That time is added as each method ends: 3 s in one period of 4 s, and 19 in the next | It samples their queues |
| The load is closed-loop | On one core the compiler got 19% | It rests as long as it works. On two cores the compiler gets half of one |

The queue fell from 280 methods to about 30 in 45 s, and was empty after 87. So `/ready` takes 93 to 97 s, twice what I had expected.

Local clusters start by the hundred, so `up` warms only a node that joins under load. Delaying their warm-up until they are idle would have spoiled measurements of idle CPU.

Owners and hubs are not listed in the controller's state. It has one duty for each member, from which they follow, and takes the query role from a member that is off duty. Scans, merges, second copies and the Java clients of
release 0.4.0 already went by that role.

Two gaps showed on running nodes. A table that was made during a warm-up gave the cold node its full share of leaders, so each partition is now led by the first node of its window that is on duty.
And the private store took `PUT /_faults` from any user of the machine, so it now has no such path.

One warm-up in 36, in a restart under load, found no nine free ports in a row in 100 tries. The node went on duty cold, and prompt answers fell to 57% and 74% for 10 s each. Each private node now looks for its own three; that shortage was not reproduced.

## The second cause was not coldness

With the warm-up alone, `bench/scenes restart` still lost 86,196 reads. The threads' CPU showed why: file reads took 160% of a core on one node and 60% on the others. A merge goes to the node that has most of its inputs, so one node ends with
all merged files, and every lookup reads those. The cold node also still read the fresh files of its earlier run.

Now a coordinator copies a file that it looks into a hundred times a second, and reads it in place of whichever node its batches wait for longest (`HotFiles`). Always reading its own copies would be simpler, but would put all
the work on a node to which clients send everything.

| At 8,160 lookups a second | Failed reads | p99 in ms, in each 5 s from the stop |
|---|---|---|
| Warm-up | 86,196 | 758, seven of 4,400 to 7,000, twelve of 102 to 1,237, and about 4,000 once it was on duty |
| Warm-up and hot files | 0 | 1,810, 115, 202, fifteen of 18 to 148, then 219, 101, 696, 253 and 134 as its duties came, 45 and 59 |

The peak was 16,315 in both, by steps of 30%. Hot files were not run without the warm-up, so that one's own gain is not known. On cores that were far busier, another generator's restart at half the peak still had reads refused for 50 s.

**The target of 100 ms within 5 s is missed.** In its first 15 s on duty the warm node's compiler still takes a fifth to a half of a core, so real reads differ from the practised ones. Replaying its peers' recent statements may close that.

## The ahead-of-time cache

`aot-cache` trains on the same private cluster. It took 68 s, and made 133 MiB.

| Three empty nodes, two runs each in turn | With | Without |
|---|---|---|
| Seconds until they serve | 4.9, 4.0 | 7.0, 6.4 |
| CPU-seconds until the first answer | 26, 24 | 34, 36 |

It is a command, and not a side effect of a first start, which would take a minute of CPU just when the node needs it.

By 0.5.0 the command had stopped working, and no test runs it. The JDK could not archive its table of interned method types, whose array had reached 262,160 bytes, just over 256 KiB.
It left an empty file, which nodes pass over, and still exited with 0. The cache is now made without linked `invokedynamic` call sites, and takes 112 MiB. A failure leaves no file, and exits with 1. The figures above are from before that.

## All nodes killed with a backlog

With 1 GB each and the store down, writes went on after 8 s, and view reads were normal after 25 s. Lookups took 5 to 11 s until 45 s, since sorted copies of the backlog were begun only after 30 s. That wait is there to tell an outage from a late seal, so it is now
4 s once the store is known to be down. Keeping the copies through a restart would remove the rest.

That change's gain is not shown. The one run after it was **worse**: writes went on after 35 s, the view's watermark after 35 s, and lookups were normal after 65 s. It also had the log of blocks, and a load average of 90 on the 32 cores, so its cause is not known.

## Not built: one scan for all of a mirror's shards

A scan delivers to one node. Five minutes of `sensor_readings` are about 7 GB, which a two-core node needs 30 to 70 s to pass on, while each of 32 owners now gets its 225 MB at the same time. One scan pays only if the workers send each row straight to its shard's owner.

## The return was slow because of its seals

Once [merges followed the lookups](merges-for-lookups.md), the worst spell was the 25 s in which the node got its leaderships back. I blamed its compiler again. The store's listing showed about four new files a second
for just those 25 s, against three in 15 s before. Each move of a leader makes both nodes seal at once and again 1.5 s later, and save their views. A busy node gained one leadership a second until it had twelve.

A step costs that however little it moves, so the least step is now a sixth of the average node's share. Pacing those seals instead was only reasoned about: views' pieces would stay on loan for longer, and reads of those run by themselves.

The practice load was also too thin. Its compiler had only a tenth to a fifth of the core, and the private store as much, so it now makes eight bursts of lookups in a round, and seals less often. The compiler's share hardly rose.

Single runs on one-core nodes of a busy machine, at 4,827 lookups a second, with both changes at once:

| | p99 in ms, in each 5 s from going on duty | Failed reads |
|---|---|---|
| Before (`kill`) | 279, 1,343, 713, 2,277, 4,325, 1,688, 124 | 3,792 |
| After (`restart`) | 418, 4,981, 3,064, 88, 79, 151, 75 | 11,914 |

**The spell is half as long, but more reads failed in it, and the target is still missed.** In those 10 s the node takes leaderships and clients' reads, copies the hot files and compiles, all at once, while the others are at 90%.
It should copy the files while it prepares, and clients should bring it in slowly. In that planned restart the p99 was 2,359 ms for the first 5 s, and then 27 to 215, with three spells of twenty over 100.

The six steps were removed, since their one run tripled the failed reads, and the target is that none fails. They are in "Try giving a node's leaderships back in six steps". The runs of `overload`, `backlog`, `scans`, `rolling` and `grow` on that day had them too.

The log of compilations shows one more cause. Trouble takes branches that had never run, so the compiled code of `ReadQueue`, `ShortReadRouter` and `CompletableFuture` is thrown away just then. Turning the compiler's
speculation off was not tried.

## Ports, and copies of a backlog

The private nodes' ports are now held by sockets that are bound and do not listen, from their choice to the end. That also covers the restart of one of those nodes. Trying again after a clash would have left that gap.

Sorted copies of a backlog now outlast a restart. They needed no new proof, since the log already vouches for their last row in each new epoch. But a crash could leave dropped copies beside later ones, whose last row
would then vouch for lost rows. So each has a series, and only one series is taken up.

**That gain is not shown, and the target is missed.** Two runs of `backlog --store-stays-down` on one-core nodes had the change, and there is no run on such nodes without it.

| Backlog; rows a second | The first second's writes | Seconds until normal: the view's lag | View reads | Lookups |
|---|---|---|---|---|
| 1 GB; 400,000 | 33 s | 45 | 55 | Over 85 |
| 0.5 GB; 200,000 | 23 s | 45 | 55 | 65 |

Halving both changed little, so cold code is the likelier limit. From 15 to 45 s every core was full while the optimizing compiler had under a tenth of it, and scans and statements that ran by themselves took up to a quarter.

## The other scenes' first runs

Single runs on four cores of a busy machine. No answer was wrong.

| Scene | Outcome |
|---|---|
| `scans`, one-core nodes | Every limit held. Lookup p99 31 and 17 ms, with 1 and 3% of the cores idle |
| `rolling --scale 0.05`, one-core nodes | Write-to-answer missed its limit. Its p99 was over 100 ms in 12 of 69 spells of 5 s, and 561 to 795 ms at the three stops |
| `grow --scale 0.03` | It ran to its end, but six nodes shared the four cores with a build, so its missed limits say nothing |

Both of those also reported a growing durable lag. A steered run's thirds were taken from the hour that it might last, so its middle third was empty. They are now worked out at its end. Neither scene has run since.
