# Each election starts a restore's wait again

**Found by** a developer (a model), who ran the tests while their process was stopped for 2.6 s every 4 to 15 s. It is still open.

**How it showed.** No restore from the store finished in 120 s. With stops of 1.5 s, which cause no election, all did. Nothing is lost, and the restore ends once one leader has lasted about 20 s.

**Cause.** A restore waits 5.5 s on its claim, raises the incarnation, and waits 12.8 s for old leases. Only the leader's memory knows how far it has got. The next leader finds a record
of some incarnation and no state, and so begins another restore. A first start that is interrupted after it has written the record becomes a restore in the same way.

**Fix.** None was built. Three were weighed:

- Going on from a record that still has a claim is unsafe. It looks the same after another cluster has raised it, or has just begun to serve from it, and those leases would not be waited out.
- Keeping the attempt through a node's terms is safe, but helps only if that node wins every election. Any other winner replaces the record.
- Putting the attempt into the controller's log would do. It needs a new kind of change before the first state, where voters tell an empty log from a lost one. A mistake there lets two clusters serve at once, which is worse than the wait.

**Test.** `FoundingTest.expectedFailureOfARestoreWhoseLeadersEachLastFifteenSeconds`.
