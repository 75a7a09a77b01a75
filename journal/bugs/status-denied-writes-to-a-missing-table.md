# A status call for a missing table gave false answers

**Found by** an independent tester (a model), on edits. It came from [the fix for CREATE TABLE AS](a-create-table-as-could-not-be-settled.md), and was never released.

**How it showed.** A call for sequence 0 said `not_written` with a durable fence, where 0.6.0 said `NOT_FOUND`.

| When | What was true |
|---|---|
| Between two renames, or a DROP and an UNDROP | The producer's first batch could still land, and did |
| Under `public.`, or after a purge | The CREATE TABLE AS had been written |
| Before a backup and a restore | The fence was not copied, so the statement ran |

**Cause.** Every such call was taken to be about a CREATE TABLE AS. Its fence was an object by name, which no write read and no backup had.

**Fix.** That part is undone, with the generation in `Creation`. A name that no table has gets `NOT_FOUND`, which settles nothing.
Answering only for a recorded attempt would not help, since an attempt is recorded just before its table is named. A sound form needs a way for the caller to say what it asks about, the fence in backups, and a record that outlives a purge. That was too much to add and check before the release.

**Cost.** A CREATE TABLE AS is settled only by sending it again, as in 0.6.0. A call made while an older table has the name still fences only that table.

**Test.** `EditStatusTest.aStatusForANameThatNoTableHasSettlesNothing`, which failed before. Two expected failures there replace the tests of the fence.
