# Each election started a restore's wait again

**Found by** a developer (a model), who ran the tests while their process was stopped for 2.6 s every 4 to 15 s.

**How it showed.** No restore from the store finished in 120 s. With stops of 1.5 s, which cause no election, all did. Nothing was lost, and the restore ended once one leader had lasted about 20 s.

**Cause.** A restore waits 5.5 s on its claim, raises the incarnation, and waits 12.8 s for old leases. Only the leader's memory knew how far it had got. The next leader found a record
of some incarnation and no state, and so began another restore.

**Fix.** Only the leader that wrote an incarnation can start it. The next one asks the voters, and if the writer has not started it, it promises never to and says how much of its wait is left.
Then no cluster can live in that incarnation. The new leader writes the next one without a claim, and waits only for the rest.

Two other ways were rejected:

- Going on from any record that still has a claim is unsafe. It looks the same after another cluster has raised it, or has just begun to serve from it.
- Putting the attempt into the controller's log needs a new kind of change before the first state, where voters tell an empty log from a lost one.

The wait still starts again if the writer has died, or had begun to move the tables' pointers. The claim's 5.5 s need one leader, as do the 10 s for absent nodes.

A tester found two gaps in this: [the promise did not count as a proof](an-election-made-a-restore-wait-for-an-operator.md), and [was asked for only once](a-silent-writer-started-a-restore-again.md).

**Cost.** One more message between voters. A leader that finds a claim waits up to 3 s for a silent voter.

**Test.** `FoundingTest`. With real processes and the leader paused for 2.6 s every 12 s, a restore took about 30 s. On 0.3.0 it had not ended after 90 s.
