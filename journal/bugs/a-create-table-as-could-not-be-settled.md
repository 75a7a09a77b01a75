# A CREATE TABLE AS could not be settled

**The status call's part of this fix [was undone](status-denied-writes-to-a-missing-table.md), so that bug is open again.** The refusal of a retry after a rename stays. This entry tells of the fix as it was first made.

**Found by** a review of the design (a model). It was a known issue. The retry after a rename was a tester's lead.

**How it showed.** A status call got `NOT_FOUND` until the table existed, so it could not fence the statement. A retry after the table had been renamed made a second one.

**Cause.** A producer's sequences live in its table's log, and this statement makes that table. Nothing connected the name and the producer before or after the table had the name.

**Fix.** One small object in the store for each name and producer has a generation and the attempts (`Creation`). An attempt enters itself by a conditional PUT before it names its staging table. A status call raises the generation, and erases the staging tables that it finds there. Naming and erasing ask for the same revision, so only one happens.
The same statement is refused while a table that it made lives under another name. The first answer would mislead a job that reuses its producer ID for each run.

Fencing only the staging tables' logs was rejected, since a delayed attempt has none yet. The call still gets `NOT_FOUND` if a table that had the name knows the producer, because it may be about a write to that table.

**Cost.** Level 8. A statement with a producer makes two GETs and a PUT more, and leaves an object that is never deleted. The call needs the store and the controller, as the statement does. The Java client has no status call for a table that does not exist, and settles by sending the statement again.

**Test.** In `EditStatusTest`: `aCreateTableAsThatHasNotBegunIsFenced`, `aCreateTableAsThatIsFillingItsTableIsFenced` and `aRetryAfterARenameMakesNoSecondTable`. No test holds an attempt between its entry and its naming.
