# One failed write silently ended a following voter

**Found by** an independent tester (a model), on what disks do to the core.

**How it showed.** A voter's disk was full for some seconds, or one fsync failed. It took no entry ever after, and nothing showed that. The loss of one other node then stopped the controller.

**Cause.** After one failed write, Ratis's log worker fails every later task, and the server stays alive. The voter opened its log again only if the server had shut down.

**Fix.** The state machine takes Ratis's notice of the failure, and the voter then closes its log and opens it again, every 2 s until that works. `/health` and
`system.failures` say so meanwhile. A voter that starts must hear from all the others, since its disk may be old. Here the process knows its term and
the end of its synced log, so it keeps its gate with those as floors, and another voter that is down does not keep it out.

Opening again on a full disk made two more faults likely, which I found by reading Ratis's source and fixed with it:

- Its atomic file stream puts a half-written file in place when it is closed after a failed write. Our own files now abort instead. Ratis's file of the term
  and vote can be left empty, which counted as damage, and could have set all three voters' logs aside. The log is now kept, and the term written again.
- "No space left" while opening counted as damage if the probe just after it found room.

**Cost.** None in normal running.

**Tests.** `VoterDiskTest.aFollowerWhoseLogFailedOnceTakesEntriesAgain` and `votersWhoseTermsAFullDiskHasErasedKeepTheirLogs`.
