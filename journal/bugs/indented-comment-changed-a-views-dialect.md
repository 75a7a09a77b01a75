# An indented SHOW CREATE changed a view's dialect

**Found by** an independent tester (a model), in plain use.

**How it showed.** The statement of a PostgreSQL view, indented or on one line, made a view in which `wh / 1000` was 3.5 for 3. A last `--` comment of a view swallowed a script's semicolon.

**Cause.** The comment that names the dialect counted only directly after a line feed.

**Fix.** CREATE lays the comment out anew before it is read and stored. Reading stored views more loosely would have changed the meaning of those that exist. SHOW CREATE ends such a last line.

**Cost.** None. A view that was made wrongly stays so until it is made again.

**Test.** `ShowAndReplaceTest.theCommentThatNamesADialectCountsHoweverItIsLaidOut`.
