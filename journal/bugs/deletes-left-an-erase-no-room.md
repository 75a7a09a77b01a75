# DELETEs left an ERASE no room in the definition

**Found by** two independent testers (models), one on keys and one on rights.

**How it showed.** Once DELETEs had filled a table's definition, ERASE, ADD COLUMN and DROP COLUMN got `TOO_LARGE`. An ERASE that was already pending never finished. So the right to delete could take away the right to erase.

**Cause.** Each DELETE adds its condition, a list of the columns and a position for each partition. An ERASE and the end of its rewrite each add a list too, and the controller judged them like any change.

**Fix.** DELETEs stop at three quarters of the 1 MiB. An ERASE and its steps are exempt from the table's limit and the cluster's, which also frees tables that are already full. That is bounded: ERASEs in a row share one list, and whatever ends the row is itself limited.

**Cost.** At level 5, a table of 300 columns takes 60 DELETEs, where it took 80. [Level 6 takes all 200](wide-tables-took-few-deletes.md).

**Tests.** In `ClusterCapacityTest`: `anEraseIsTakenAndFinishedWhenItsTableAndTheClusterAreFull` and `deletesLeaveRoomToChangeTheColumns`.
