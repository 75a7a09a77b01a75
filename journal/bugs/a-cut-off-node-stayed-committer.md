# A node that was replaced for its links stayed committer

**Found by** an independent tester (a model), on the core.

**How it showed.** One node of five lost its links to all but one. It gave up its replicas, but kept its table and was given new ones. Their rows did not expire and their files were not merged, so in the end their writes got `OVERLOADED`.

**Cause.** A committer only had to be up, and one outside the ring was preferred. Retention needs the clocks of a majority, the call for which took no detours, and merges follow it in the same round.

**Fix.** A node that is lost through its links hands on its tables, and is chosen only if there is no other. Clocks are read by detours too, which also covers nodes that are cut but not replaced, and the purging of dropped tables.

**Cost.** None known. It [missed query nodes](merges-stopped-on-a-cut-off-query-node.md).

**Test.** The controller's `SimulationTest.aNodeThatWasReplacedForItsLinksCommitsNoTable` fails without the fix. The detour for clocks has no test of its own.
