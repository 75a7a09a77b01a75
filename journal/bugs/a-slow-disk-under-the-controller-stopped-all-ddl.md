# One slow disk under the controller's leader stopped all DDL

**Found by** an independent tester (a model), on the controller. Its syncs took 400 to 800 ms.

**How it showed.** Every CREATE, ALTER and DELETE failed on every node for as long as that lasted, while `/health` said `serving`. A disk that hangs was got round in seconds.

**Cause.** The leader holds a request for 700 ms, and the sender then repeats it. Only a commit that began after a request arrived may answer it, and the repeat counted as a new arrival. So if the commit under way and the next took over 700 ms together, no request ever ended.
A statement also gave its first look at the controller only 2 s.

This may also be why [an ALTER had no success in 400 s](../runs-release-checks.md) on starved cores. That run's logs are gone, so it is not shown.

| Option | Verdict |
|---|---|
| Hold a request until its commit | The sender gives up on an attempt after 1.2 s, to get past a frozen leader |
| Have a slow leader give way sooner | All voters can be slow, and elections would then never end |
| **A repeat goes on where its request stood** | Chosen. The leader keeps a request, with any answer, for 3 s after its last attempt. That also replaces the separate list of turns |

A request without an open attempt is never decided, since its sender may have given up. A kept refusal could be stale: the sender might have reached a newer leader in between.
So once a sender has lost touch with a leader that held its request, a refusal's outcome is `unknown`.

A statement now waits up to 8 s for a controller that is in touch, and still 2 s for one that is not.

**Cost.** DDL under such a disk takes seconds. The slow leader is neither replaced nor named.

**Tests.** `PendingRequestsTest.requestsEndAlthoughACommitOutlastsEachAttempt`, which failed at 800 and 2,500 ms, `RequestAttemptsTest` and `SqlRefusalsTest.aSlowControllerThatIsInTouchIsWaitedFor`.
