# The pieces of a view under retention lost its dialect

**Found by** a developer (a model), while reading how pieces are named.

**How it showed.** On a table with retention, a PostgreSQL view with `WHERE wh / 2 = 3` counted 6 but not 7.

**Cause.** To add the expiry bucket, the view is printed and compiled again. The printed text lacked the dialect's comment, and the check that both plans agree compared only their items.

**Fix.** The text keeps its dialect, and the check covers the condition. The new edition of the translation replaces the wrong pieces.

**Cost.** None.

**Test.** `PostgresDialectTest.aViewOfRowsThatExpireKeepsItsMeaningInItsPieces`.
