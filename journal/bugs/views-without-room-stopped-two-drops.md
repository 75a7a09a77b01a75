# Neither table of a swap could be dropped if their views did not fit together

**Found by** an independent tester (a model), on the operator's tools. The fix that moves views to the table that they read caused it.

**How it showed.** Two tables had 600 kB of plain views each, and one took the other's name. `DROP TABLE` of either got `TOO_LARGE`, which named no view.

**Cause.** A drop first made every move from or to its table, and failed with it. The first move that was due also held up all others.

**Fix.** A move without room is passed over. The new table can be dropped, and the views stay. A drop of the old one names them, and goes ahead with `CASCADE`.

**Cost.** Each definition statement tries such a move once more.

**Test.** In `PlainViewHomesTest`, `aTableIsNotDroppedBeforeItsSuccessorsViewsHaveMoved` failed without the fix. `aTableThatHasNoRoomForViewsCanBeDropped` and `viewsThatCannotMoveHoldUpNoOthers` did too, but already at the drops that set them up.
