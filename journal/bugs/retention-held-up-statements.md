# With one node down, retention held up every statement for minutes

**Found by** an independent tester (a model), on the core, by reading. The fix of [144](144-removed-rows-come-back.md) caused it, so it was never released.

**How it showed.** One node was down, and eight tables came to a removal together, as all with a long retention do at midnight. `CREATE TABLE` of another table took 63 s.

**Cause.** A floor takes two edits of the definition. Each counted as a change of meaning, which is unsettled for 11 s while a member is silent, and no table is created or altered meanwhile.
So the floors of all tables, and the users' statements, passed one at a time.

**Fix.** A floor's steps give no name a meaning, so they are no longer unsettled and wait for nothing that is. The one wait that a floor needs, between its announcement and its enforcement,
moved from the committer to the controller's leader, which keeps it for each table. A new leader starts it again.

We first thought of marking which unsettled changes concern names. A `CREATE TABLE` would still have waited up to 11 s, since it awaits all that was unsettled when it began.

**Cost.** None. With a node down, a floor now takes 11 s and not 22.

**Tests.** `LeasesTest.retentionFloorsWaitForASilentMemberSideBySideAndHoldUpNoStatement`. `aFloorWaitsOnlyForASilentMemberAndAgainUnderANewLeader` guards the wait in its new place.
