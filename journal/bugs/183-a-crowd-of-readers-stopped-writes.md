# A crowd of readers stopped all writes on small machines

**Found by** the developers, who [left it open](../overloaded-reads.md). An independent tester (a model), on crowds and overload, showed it over HTTP.

**How it showed.** Three nodes shared two cores, with 3,000 readers. In 50 s no read got an answer or a refusal, and nearly every write got nothing in 25 s.

**Cause.** On a small machine the compiler gets nine times the ordinary share of the cores, and the thread of HTTP got only the ordinary one: 1% of a core, by `top`.
It also begins every statement of a turn before it runs any task, so a write and its acknowledgment each waited behind a thousand reads.

**First fix.** That thread, the carriers of virtual threads, the timers of writes and the collector get the compiler's niceness. And once a turn has had 64 statements and has lasted 500 ms,
the rest of its statements are refused unread, with a hint (`Turns`). That needs no privileges. Threads for statements are also no longer started by carriers, ten of which
a thread dump showed waiting for new threads to run.

**That was not enough.** Of seven runs of the tester's load with these changes or some of them, on a machine with a load average of 60 to 200, five held. In the others 1 of 395 and 3 of 603 writes
got nothing in 25 s, and where I noted it, the slowest write of a run that held took 16 to 24 s. A dump showed the thread of HTTP waiting for a class loader's lock, probably held by an ordinary thread that
the favoured ones starve. Letting new carriers inherit the niceness made no difference in one run, and was dropped. With the compiler at a niceness of -3, the slowest write of one run took 17 s. That is too little to
undo [what was measured for cold nodes](../small-machines.md), so it was dropped too. Those two runs are among the seven.

Lowering the priority of queries' threads would need none either. I did not try it, since on a shared machine every other program would then starve them.

**Second cause.** The class loader was a wrong guess, or not the only one. During a stall of 22 s, the thread of HTTP was starting a carrier. The JVM starts threads one by one, and each start waits
until the new thread has run, so it stood behind the others: over 300 on the three nodes. A third were statements that wanted a thread for the engine. Most others were starting carriers too, since a carrier in that line uses no CPU,
and `SpareCarriers` took it for blocked and doubled their number, up to 256. Raft's elections stood in the same line.

**Second fix.** Statements start the engine's threads one at a time (`GrowingPool`), and no more carriers are lent while one is being started.
Just before it, two runs of three failed, and the slowest write of the third took 22 s. With it five of five held, at load averages of 150 to 200, and their slowest writes took 4.5 to 7.5 s.

**Cost.** Statements over HTTP, `INSERT` among them, can be refused during such a crowd. The overload is survived and not cured: writes still take seconds, and many reads time out.
The native and PostgreSQL ports, and a node without the right to lower niceness, were not tried under this load.

**Test.** `CrowdedHttpTest` fails without the refusals. `WorkersTest` checks who starts the threads; it was not run without the change. `GrowingPoolTest` fails without the turns. The niceness and the pause in lending have no test in the project; they were checked only by running the tester's load.
