# A locale's digits undid an ERASE

**Found by** an independent tester (a model), on what the product assumes of its machine.

**How it showed.** On nodes with `LC_ALL=ar_EG.UTF-8`, an ERASE reached `erased`, and its row was then back. After a DELETE, scans failed on a column `b٠`.

**Cause.** Java's `"%d".formatted` writes the default locale's digits. They reached SQL, where field IDs then matched no column, and the names of objects.

**Fix.** Both of a node's processes set the root locale as they start, which covers their libraries too. The clients run in other people's JVMs, so that is not enough. Error Prone's `DefaultLocale` now fails the build in all modules, as its checks of the zone and the charset already did. Ruff does the same for the Python client.

Giving each format a locale would have rewritten hundreds of messages. `%s` prints a whole number in ASCII, so plain `%d` became that, and only the other formats name the locale.

**Cost.** Messages group thousands with commas everywhere.

**Test.** `test_locales.py`, and the linter.
