# A replaced node that rebooted took its ID back, and replicated rows were lost

**Found by** an independent tester (a model), on the fixes for replaced nodes.

**How it showed.** An empty node replaced a crashed one, which was then started again from its folder. It took the ID in a 4 s pause of its successor. With one lagging replica and one lost disk, 30 of 30 `replicated` rows were gone, and the successor marked its own folder `superseded`.

**Cause.** The [earlier fix](a-removed-or-replaced-process-came-back.md) knew runs, not folders. Only a run that lived to hear the verdict marked its folder, and any other got the ID once the holder was down.
A leader that was waiting for the store's record also admitted whoever had asked meanwhile, without looking at the holder.

**Fix.** A folder has an ID, and the state has each member's. A folder that has been a member never takes the node's ID from another folder, nor from a copy of itself that has moved on. The rule is applied when a run is admitted too. The file `superseded` is gone: the controller decides each time, so no verdict can stick to the wrong folder.

Checking the folder's last run against the list of displaced runs was the first idea. That list is bounded, and names every run that ended in a reboot, so it would have refused an ordinary restart.

**Cost.** To go back to a replaced folder, an operator declares its successor gone, unless the folder is put in the successor's place on a machine that has not been rebooted.

**What is left.** [Two folders with one ID](two-folders-with-one-id.md) cannot always be told apart.

**Tests.** `SuccessionTest` and `NodeIdTest`.
