# `resolved` stood still after a restart in an outage

**Found by** two independent testers (models), on backlogs and on overload.

**How it showed.** Waits for `resolved` ran out, and scans were slow, until the store was back.

**Cause.** A resolver took no step before it had read the saved chain.

**Fix.** While the store is known to be down it begins an empty chain. That is neither saved nor swept until the store has answered, and gives way to a saved chain if there is one.

**Cost.** The table's history is resolved again in the outage. Where that needs files which no node has cached, the stage still waits for the store, and says so.

**Test.** `DeadRowFaultsTest.rowsAreResolvedAfterARestartInAnOutage`.
