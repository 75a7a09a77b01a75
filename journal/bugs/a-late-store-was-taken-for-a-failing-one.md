# On a late store, commits and uploads took twice their time

**Found by** a developer (a model), in `bench/stalls slow-store --store late`.

**How it showed.** No row became durable for 95 to 123 s, after a node's return. Commits took 37 to 50 s, where their four round trips need about 24. Uploads took up to a minute.

| Cause | Fix |
|---|---|
| Timeouts went by the least of the store's recent times, and one probe of over 10 s set that to nothing. A sound request timed out every few seconds, and the window stayed at 8, with the commit waiting in line | The delay is the slowest recent probe's, and fades |
| A file was to take four timeouts and four delays, up to a minute | Four timeouts, or two delays |
| One upload that had the link to itself raised the size for all later ones | It does so with a margin of three |
| Nearly every upload got a copy on the same link | None is sent before four delays |
| When a partition moves, the old leader's seal and the new one's overlap. The loser was uploaded, and waited for a commit, only to be refused with the three behind it | It is dropped once the catalog has a part of it, and its upload is cancelled |

**What failed or was guessed wrong.** Without the margin, uploads still took 40 s, and one gap was 84 s.

**What is left.** At 4 s a request, a row can still wait for an upload that is given up, another upload, a running commit without rows, and its own. That can add up to the scene's 90 s. [The runs](../runs-stalls.md).

**Cost.** A store that was late and then falls silent is known to be down after up to 14 s, more often than before. A slow spell leaves smaller files.

**Tests.** `StoreHealthTest.aLateStoreIsGivenTheTimeOfItsSlowAnswersAndNotOfItsLast`, `StorePolicyTest.noCopyIsSentWhileTheStoresNewDelayExplainsTheWait` and `aFileThatHadANarrowLinkToItselfDoesNotMakeTheNextTooLargeToShareIt`,
and `SlowStoreTest.theFileOfASealThatAnotherLeaderHasOvertakenLeavesTheLink`. `SealQueueTest.aSealThatLosesToADeposedLeaderIsMadeAgainAtOnceWithThoseAfterIt` used to assert the wait for the committer's answer.
That assertion is now made of a seal that could still be taken.
