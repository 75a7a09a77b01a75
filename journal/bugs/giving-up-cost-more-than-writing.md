# A flood of tiny writes wrote a third of the peak

**Found by** the project's own floods. It was a known issue of 0.6.0.

**How it showed.** At twice the peak, with 3,000 producers for one core that give up after 5 s, 36% of the peak was written. The nodes answered 900 status calls a second.

**Cause.** Writes passed one by one, so their cost did not fall with the load, and producers reached their deadlines. Each then cost a status call with a seal and a commit, and three more calls to be opened again. That made more of them give up.

**Fix.** A backlog leaves the client half a window at a time, and the leader's window no longer [shrinks for busy cores](producers-waited-in-silence.md). A late leader has longer to answer the last attempt. A holder's own fence asks for no seal, since its incarnation keeps its attempts out of a restored cluster.
A client remembers what a stopped producer knew, and opens the ID again with one call. A producer's writes behind a refused one are refused with it. [The figures](../giving-up.md#after-060).

**Cost.** A producer whose leader has been late can report its failure up to 4 s after `deliveryTimeout`, and at most half of that timeout. It was 1 s.

**Test.** `SendWindowTest.aBacklogGoesToALateLeaderHalfAWindowAtATime` and `aLeaderThatHasBeenLateHasLongerToAnswerTheLastAttempt`, `ProducerTest.aProducerThatGaveUpIsOpenedAgain...`, `FairQueueTest.itemsThatDependOnARemovedOneGoWithIt`,
and the end of `RetriesTest.aCallerThatNamesNoIncarnation...`. Each fails with its rule taken out. No test guards the rate.
