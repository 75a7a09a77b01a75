# `system.queries` showed an edit to readers of only one of its tables

**Found by** an independent tester (a model), on edits.

**How it showed.** A REPLACE WHERE failed on a cast in a subquery of `customers`. A key that could read only the target saw its text, and an error with a stored value.

**Cause.** The statement was listed under its target at once, and each part under its own tables alone, with the whole text.

**Fix.** A statement and its parts share one listing. REPLACE WHERE and CREATE TABLE AS, which find their tables in two steps, are shown only to admins until both have succeeded.

**Cost.** An edit that fails before its tables are known is shown only to admins, as a SELECT is.

**Test.** `KeysTest.anEditAndItsPartsAreShownOnlyToThoseWhoMayReadAllItsTables`.
