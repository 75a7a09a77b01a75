# A crowd of small writes stopped the log

**Found by** a developer (a model), in `bench/stalls herd` beside other clusters.

**How it showed.** With a third of a core for each node, nearly all writes timed out or got `UNAVAILABLE`, and watermarks were `null` for over a minute. A node synced its log 4 to 14 times in 8 s.
Once the spell broke by chance, the same cores carried the whole load.

| Cause | Fix |
|---|---|
| The log's thread waited for the monitor of `FairLogs`, and used no CPU for at least 10 s. HTTP writes took that monitor on virtual threads, whose carriers were never idle. A monitor's next owner must run before any other is woken | A virtual thread hands its write to a peers' thread |
| HTTP started a virtual thread for each write, however many had yet to run. Answers and watermarks waited with them | Handlers start in rounds of 64 |
| A turn of the log was bounded only in bytes, at some 2,600 small writes. Pings waited for its end, and a lease lasts 570 ms | A turn's writes get about 40 ms |
| A leader without a quorum refuses, and the router sent each such write again 20 times a second | The pause grows with the number of calls that pause |
| Nothing was refused: the queues are bounded in bytes, and the window grows while nothing is answered | Behind a crowd, a call is refused if the wait is a quarter of its timeout, or 250 ms if its HTTP caller has left |

**What failed or was guessed wrong.** The first attempt had only the last three, and the last only at the log. It refused early, but the view still lagged by 78 s.
A profile showed nothing, since the thread that mattered was blocked. `/proc`'s `schedstat` for each thread, and then `jstack`, showed it. That a virtual thread was next in line is inferred.

**What is left.** Beside three other clusters, HTTP's thread gets a fortieth of a core, and cannot even accept the connections of producers that time out and dial again. For 40 s it answered only callers that had left.
A wait in the kernel is not counted, and pacing does not help there. The scene's own Python process is then up to 15 s late too, against its limit of 6 s.

A status call that fails late has often made its fence. After `FENCED` the scene's producers ask for the status only three times in ten, though the manual says to ask at once.
So on an idle cluster their number only halves in 10 s, and of some thousands, dozens outlast the 90 s. [The runs](../runs-stalls.md).

**Cost.** An HTTP or SQL write at its own leader passes one more thread. In a failover with hundreds of waiting calls, some resume up to a second later. No format or message has changed.

**Tests.** `FairLogsTest.aVirtualThreadNeverWaitsInLineForTheLockThatTheLogNeeds`, `PacedStartsTest`, `LeaderRouterTest.aCrowdThatIsRefusedAsksAgainSeldomAndALoneCallSoon`, and in `LogPartTest`
`aCrowdOfSlowWritesLeavesTheLogsThreadTimeForPings` and `behindACrowdThatHasWaitedLongOnlyWritesWithTimeToSpareAreTaken`. The refusal in the HTTP handler has only the scene.
`CrowdedHttpTest.expectedFailureAWaitForTheConnectionsThreadIsNotCounted` shows what is left.
