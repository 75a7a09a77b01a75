# A refused `declare-gone` still excused a voter

**Found by** an independent tester (a model), reading the core. It was not run on real nodes.

**How it showed.** A restarted voter that was told by mistake that a running voter was gone would never wait for that one again, and so could later elect a log that lacks commits.

**Cause.** The call must work without a quorum, so each voter that it reached acted on it at once and for good, whatever the leader then said.

**Fix.** A voter acts on it only while it is waiting for answers and hears no leader. The excuse ends when the excused voter answers.

**Cost.** Just after the quorum is lost, the call takes up to 3 s longer.

**Test.** `VoterGateTest.aVoterThatAnswersAfterItWasDeclaredGoneIsWaitedForAgain`. The two conditions have no test of their own.
