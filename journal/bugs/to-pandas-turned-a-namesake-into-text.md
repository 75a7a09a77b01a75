# `to_pandas()` turned a column into text if a TEXT column had its name

**Found by** an independent tester (a model), on the clients.

**How it showed.** After a join, a BIGINT and a TEXT were both named `value`. The numbers came as '9' and '100', and their sum as '9100'.

**Cause.** With pandas 3, Arrow picks the string type by a column's name.

**Fix.** The columns are converted under their numbers, and then get their names back.

**Cost.** None known.

**Test.** `test_a_frame_keeps_the_types_of_columns_with_one_name` fails without the fix.
