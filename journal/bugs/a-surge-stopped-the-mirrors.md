# A surge stopped the mirrors, and they stayed down

**Found by** an independent tester (a model), with six times the usual load on 15 nodes of one core.

**How it showed.** Rounds fell from 40 a second to under one. Lookups and reads of views waited for 30 s or failed, for up to 76 s after the surge. No leader had to move for that.

**Cause.** Each late answer made more work for the one thread that serves pulls, which gets a tenth of a full core.

- A leader read its log once for each part of a call, for each owner of a view, and again for each call that had timed out.
- Followers stood in for late leaders, and so became late leaders themselves.
- A second of silence counted as a dead hub, so mirrors changed hubs and then pulled for themselves.
- A mirror's own part was thrown away if its question had had a partial answer meanwhile.
- Reads waited for half their timeout although a batch would have answered.

**Fix.** A replica keeps its passes for all who ask, a slow call is waited for while its node answers probes, a follower stands in only with time to spare, and a late read tries a batch as well.
[The journal](../shared-passes.md) has each change's part, and what failed.

**Cost.** Kept passes and hubs' buffers may take half of the memory that mirrors leave unused. A frozen leader whose followers are busy holds reads until it is replaced. No message or format changed.

**Test.** `PullRoundsTest.inASurgeRoundsGoOnAndTheLogIsReadAboutOnce` and `mirrorsThatAreFarBehindCatchUpTogether`, and `OverdueReadsTest`.
