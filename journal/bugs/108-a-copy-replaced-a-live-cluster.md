# A copy of the deployment replaced a live cluster that was cut off from the store

**Found by** reasoning in an earlier session, which accepted it as a limit. An independent tester (a model), on histories of requests, showed it on running nodes.

**How it showed.** A second cluster was started from the same settings on another machine, while the first could not reach the store. It restored itself
with no operator's word, and 167 of the first one's 168 replicated rows were lost.

**Cause.** A restore took equal addresses and 5.5 s of silence in the store for proof that the old cluster was dead. A cluster that is cut off is silent too,
and goes on acknowledging.

**Fix.** Nothing in the store can tell the two apart, so unproved restores are given up. The record keeps each voter's place: the kernel's boot ID, its network
namespace and the address that it has bound. Only one process can hold a place. A restore goes ahead by itself if most of the new voters hold the recorded
places, and otherwise waits for `discard-logs`. `up` gives that word itself when the store is its folder's own and all its nodes were stopped and empty, so it
also works after a reboot and on other systems. The claim in the store stays as a second guard, for a machine that is cloned with its memory.

A machine's ID would have let restores after a reboot stay automatic, but a copied disk image has the same one, and that is this very fault.

**Cost.** After the loss of all disks, new machines, new containers and rebooted machines need one command from the operator. So does the first restore
from a store that an earlier release last wrote. The record and the controller's state have a new field.

**What is left.** Places reach the record through the store. If most voters move during an outage, and a copy starts at their old places before it ends, the proof is out of date.

**Tests.** `RestoreTest.votersOnAnotherMachineWaitForAnOperatorAndThenThatMachineIsTheirs`. `RestoreSimulationTest` now draws places, and has a planted bug for the proof.

**Expected to fail**, for what is left: `IdentityTest.expectedFailureOfACopyWhereTheVotersRanBeforeTheyMovedInAnOutage`.
