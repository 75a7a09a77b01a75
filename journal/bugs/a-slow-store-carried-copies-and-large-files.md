# On a very slow store nothing became durable for minutes

**Found by** a developer (a model), who left it as a limit of [the first fix](nothing-drained-to-a-slow-store.md).

**How it showed.** In `bench/stalls slow-store`, at 50 kB/s, no row became durable in 240 s. `ss` showed nine connections with megabytes each, for three nodes. With 4 s of latency and 100 kB/s, none did for 216 s.

| Cause | Fix |
|---|---|
| Each hedge and copy of an overdue upload ran to its end beside it | A copy is a trial, and is cancelled if it is slow too |
| The kernel goes on sending a closed socket's buffer | A cancelled upload resets its connection |
| Seals kept their size, and rows become durable a file at a time | The store's client says what fits the link in about 20 s, and seals are cut to that |
| The files that were on their way as the link turned narrow needed many minutes | Those of over 384 KiB are given up after 30 s, once in a slow spell, and made again in parts |
| A restarted node knew nothing of the link, and sent four full seals at once | Its first large file goes alone |
| Merges were refused only while a late seal was being sent, so they started in the gaps, and never gave up | None starts while rows wait for the link. One that is slow to fetch or send then gives way |
| A commit's round trips shared 30 s, and the pointer's PUT had half a second | The first doubles after a failure. The second is at least twice what the look before it took |
| A sealer waited 10 s for a verdict, and only a verdict says that a seal is lost | On a slow store it waits four minutes |

The last two came from reading, and from the sealers' timeouts in the logs. No run was stopped by them alone.

**Failed attempts.** The first version had the first four, with files of at least 512 KiB, and **still nothing became durable**. Each node sent four of the smaller seals at once, since none was late yet,
and copied them, since an upload that was given up had recorded no pace. Now they take turns from the start, and may be as small as 128 KiB.

The first run of 20 minutes still had gaps of 111 s at its start, when only files of over 1 MiB were given up, and of 107 s after a restart.

The commit's longer timeout was at first reset by any round that succeeded. A test showed that the round which reads the pointer after a failure always did.

Smaller socket buffers would show an upload's progress, but would slow every distant store. They were not tried.

**Result.** [In the same scene](../runs-stalls.md) rows become durable throughout. The longest gap is the first, while the link is found to be narrow.
Most of the stand-in's link then goes to what its own receive buffers had taken of the cancelled files, as it would behind a proxy.

**Cost.** About 30 s of the link are wasted as it turns narrow, and those rows are encoded twice. A slow spell leaves more and smaller files to merge.
An ERASE's rewrite waits while seals do. Each upload of over 64 KiB takes one more virtual thread. No format or message has changed.

**Tests.** `SlowStoreTest`, `StorePolicyTest.aCopyThatIsAsSlowAsItsUploadIsCancelled` and `anOfferedFileIsGivenUpAsTheLinkTurnsNarrowAndItsLikeAreNotSent`, `StoreClientTest.aCancelledUploadLeavesNoBytesOnTheirWay`
and `UploadLimiterTest.onALinkThatIsKnownToBeNarrowEvenTinyUploadsTakeTurnsFromTheStart`. A merge that gives way while it fetches has none.
