# Of two folders with one ID, the older can take the node's ID

**Found by** a developer (a model), by reading. It was then shown in the controller's simulation, not on real processes.

**How it shows.** A node's old machine is started while its successor is down or paused, and gets the node's ID. That happens if it was replaced before 0.4.0, or if it has a copy of the successor's folder and starts at another address than its old one.
It counts as an old disk, and catches up before it counts in a recovery. So `replicated` rows are lost only if a second disk of a partition goes, or is as old, before then.

**Cause.** The controller [tells folders apart by their IDs](a-rebooted-old-node-takes-its-id-back.md). A copy has the same ID, and all folders that joined before 0.4.0 have the ID 0.

**Why it stayed open in 0.4.0.** Such a folder holds just what the node's own disk holds after a rollback, which must rejoin unasked. A new ID at each start, or at the upgrade, seemed to shut out both.
That guess overlooked that the two differ in where they start.

**Fix.** A folder records each run's ID before the run registers, and is current only if it has the holder's. A stale one rejoins unasked only at the holder's address.
That deleted the address which a folder kept, the write that made it forget the address, and the rule for a copy that a move left behind. A folder with logs and no `membership`, as from 0.2.0 or after damage, no longer passes for an empty one.

| Also considered | Outcome |
|---|---|
| Deleting folder IDs too | Kept. When an address moves to a replacement machine, the old machine is stale at the holder's address, and only its ID tells it from a rolled-back disk. `NodeIdTest` has that case |
| The address rule without an exception | `ReleasedDataTest` opens every release's folders on new ports, which that would refuse. An upgraded voter may therefore join at its address in the leader's `cluster.voters`, which only an operator changes |
| Trusting the address that a 0.4.0 folder kept | Not built. It would let other nodes move during the upgrade, but also any copy that was taken under 0.4.0, for good |
| Refusing to register until the run is recorded | Not built. A full disk would keep the node out. An unrecorded run only makes every copy stale, which is safe |

**Cost.** Two small synced writes at each start. A disk that is rolled back past a restart, or upgraded, cannot change its address in the same step.

**What is left.** A copy of the node's folder that starts at the node's address is a rolled-back disk, and so is a copy taken during the holder's own run. Each counts as one old disk.

**Tests.** `SuccessionTest.aFolderThatWasReplacedBeforeFoldersHadIdsStaysOut` and `aCopyThatWasLeftBehindStaysOutAtANewAddress` were the expected failures. `NodeIdTest` has real folders.
