# A mended DELETE changed earlier cuts

**Found by** a developer (a model), who listed it as a known issue.

**How it showed.** The 0.5.0 preview stored some DELETEs wrongly, and raising the level mends them. A cut from in between then gave other rows than before, and changes since it were empty, so a client's copy stayed wrong.

**Cause.** The conversion made only a generation, which no token names. Cuts from before and after it were the same.

**Fix.** The conversion compares the rows that the text takes with those that were meant. If they differ, it makes a schema version that tokens name, and the DELETE notes it. A cut that has the DELETE but not that version gets `CUT_EXPIRED` in `at` and `since`. It still works in `after`.

**What failed or was guessed wrong.** At first a read with `since` alone was retried for ever, since any `CUT_EXPIRED` without `at` became `UNAVAILABLE`.
Keeping the old rows at such cuts was not built: a text with a zone took other rows in each season, so there is no one answer to keep.
For the same reason, a cut that was read in the other season does not expire if the text is right on the day of the raise.

**Cost.** One more scan for each DELETE whose meaning is in doubt, and a field of level 6.

**Test.** `ConversionTest.aCutExpiresJustIfItsRowsHaveChanged`.
