# `load` stored JSON strings as numbers

**Found by** an independent tester (a model), on `load`.

**How it showed.** With the field `Device Tag` and the JSON column `device_tag`, the string `"1.20"` was stored as a number.

**Cause.** `JsonRecords` found the column by its exact name, and the rest of the load by `ColumnNames.meantBy`. So the value was read as for a TEXT column.

**Fix.** It uses `meantBy` too. The other readers did so already.

**Cost.** A file that 0.6.0 loaded wrongly is now read otherwise, so loading it again stops.

**Test.** `RepeatedLoadTest.aJsonColumnKeepsItsValuesHoweverTheFileSpellsItsName`.
