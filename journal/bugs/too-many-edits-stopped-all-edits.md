# Too many edits stopped all edits

**Found by** an independent tester (a model), on edits at their limits.

**How it showed.** At three times the rate of UPDATEs that a table takes, it took none. Each failed at its deadline, most with an error that blamed the store.

**Cause.** `EditTurns` served statements in order and knew no deadlines. Each got its turn with too little time, and spent that in the turn.

**Fix.** A statement says how much time it has. It gets `OVERLOADED` with a hint at once if the last 16 turns say that it would wait for over 70% of that. If the estimate is wrong, one that has waited for 80% yields to those behind it.

**Cost.** The time is a new field, so this needs feature level 8. A burst that could just have finished loses its last statements to a refusal.

**Test.** `EditTurnsTest.underOverloadTheTableKeepsItsRateAndTheRestAreRefusedAtOnce` and `oneWithLittleTimeLeftYieldsOnlyIfAnotherWaits`, on a given clock.
