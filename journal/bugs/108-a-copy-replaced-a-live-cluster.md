# A copy of the deployment replaced a live cluster that was cut off from the store

**Found by** reasoning in an earlier session, which accepted it as a limit. An independent tester (a model), on histories of requests, showed it on running nodes.

**How it showed.** A second cluster was started from the same settings on another machine, while the first could not reach the store. It restored itself
with no operator's word, and 167 of the first one's 168 replicated rows were lost.

**Cause.** A restore took equal addresses and 5.5 s of silence in the store for proof that the old cluster was dead. A cluster that is cut off is silent too,
and goes on acknowledging.

**Fix.** Nothing in the store can tell the two apart, so unproved restores are given up. The record keeps each voter's place: the kernel's boot ID, its network
namespace and the address that it has bound. Only one process can hold a place. A restore goes ahead by itself if the new voters hold the recorded
places, and otherwise waits for `discard-logs`. `up` gives that word itself when the store is its folder's own and all its nodes were stopped and empty, so it
also works after a reboot and on other systems. The claim in the store stays as a second guard, for a machine that is cloned with its memory.

A machine's ID would have let restores after a reboot stay automatic, but a copied disk image has the same one, and that is this very fault.

That first fix left a hole: if most voters moved with their disks during an outage, a copy at their old places had an out-of-date proof. To the old machine and the store, a disk
that has moved looks just like one that is lost. So one of the two must wait, and now it is the cluster that has moved. The proof needs all voters, and a leader that is not at its
recorded place serves only once it has erased the places from the record. A reboot or a new container is also a move, and a real cluster must come back from those without the store.
So places are recorded only while all voters share one boot and network namespace, and any other cluster gives up the automatic restore.

**Cost.** After the loss of all disks, voters on several machines, in containers or on a rebooted machine need one command from the operator. So does the first restore
from a store that an earlier release last wrote. A cluster on one machine waits for the store after a reboot. The record and the controller's state have new fields.

**Tests.** `RestoreTest.votersOnAnotherMachineWaitForAnOperatorAndThenThatMachineIsTheirs` and `votersOnSeveralMachinesRestartElsewhereInAnOutageAndNeverRestoreUnasked`, and
`ClusterRecordTest.votersThatHaveLeftTheirMachineServeOnlyOnceTheStoreKnows`. `RestoreSimulationTest` draws places, and has a planted bug for the proof.
