# Two ditto marks joined their rows

**Found by** an independent tester (a model), on the clients. [Letting indented JSON pass](load-refused-indented-json.md) caused it.

**How it showed.** `25,"` above `31,"` loaded as one row. So did `1,"Great` above `2, I love it"`. The valid `"Hi Bob,¶see you at 5",1` was refused.

**Cause.** A comma at a line's end or before a space was taken for prose, whatever else lined up. A last digit was taken for inches.

**Fix.** The load asks if each quote could be a field by itself, or if all lines fit and line up with no space after a comma. It also asks about prose whose numbers count up, if the next record goes on counting or the file ends. A lower-case word below a greeting's comma outweighs the last digit.

| Generated files, 500 of each | Asked before | Asked now |
|---|---|---|
| Two ditto marks, in any column | 339 | 500 |
| Valid notes in the first column | 374 | 0 |
| Valid notes in the last column | 0 | 1, whose last address has the next ID as its number |

**A wrong guess.** At first a closing quote after a comma or line break was enough. That would have stopped letters that end in `Regards,`.

**What is left.** `Bo,"Hi¶Al, yes"` has the form of `Bo,"Elm St¶Leeds, UK"`, and is read by the standard.

**Tests.** `FaithfulLoadTest.csvThatCouldLoseSomethingIsRefused` and `csvIsReadAsItIsMeant`.
