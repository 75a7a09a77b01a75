# A replaced node that reboots takes its ID back

**Found by** an independent tester (a model), on the fixes for replaced nodes.

**How it showed.** An empty node replaced a crashed one, which was then started again from its folder. It took the ID in a 4 s pause of its successor. With one lagging replica and one lost disk, 30 of 30 `replicated` rows were gone, and the successor marked its own folder `superseded`.

**Cause.** Only a run that lives to hear the verdict marks its folder. A new run from the old folder has a new run ID, and nothing says which folder has the node's ID. The folder could keep its last registered run, to be checked against the displaced ones.

**Still open.** No fix has been tried.

**Test.** `SimulationTest.expectedFailureOfAReplacedNodeThatStartsAgainFromItsOldFolder` shows the ID changing hands, not the lost rows.
