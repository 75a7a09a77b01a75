# Taking back a wrong address shut a node out from its only folder

**Found by** an independent tester (a model), on [the fix for replaced folders](a-rebooted-old-node-takes-its-id-back.md), which caused it. No release had it.

**How it showed.** Nodes were restarted with a `node.advertised_host` at which nobody reached them, and then with the old one. Each waited for an operator, since "the other node" had a later folder. Nothing was lost.

**Cause.** The controller records a run's address when the run asks, but the folder did so only once the controller had reached the run. Back at its old address, the folder looked like a copy that a move had left behind.

**Fix.** A folder forgets its address before it asks to join at another. A copy that stayed behind still has it.

Keeping the last address that was tried fails after two wrong ones. Dropping the rule would let the old machines of moved nodes take their IDs back after a power loss.

**Cost.** One small write at a start with a new address.

**What is left.** If the wrong address was tried from a copy or an empty folder, the original counts as replaced, and an operator must declare its successor gone.

**Tests.** `NodeIdTest.aFolderComesBackFromAddressesAtWhichItWasRegisteredButNeverReached` fails without the fix. `theCopyThatAMoveHasLeftBehindStaysOut` guards the rule.

**Later.** [A folder now records its runs](two-folders-with-one-id.md), which replaced this fix: the unreached run is in the folder, so that stays current.
