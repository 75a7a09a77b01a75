# Errors sent stored control characters to the terminal

**Found by** an independent tester (a model), on the clients.

**How it showed.** `SELECT note::INT FROM t` quoted a row's `ESC[31m` raw, in "Could not convert string".

**Cause.** Only the cells of a table were escaped.

**Fix.** The one place that reports a command's failure escapes each line in the same way. It costs nothing.

**Test.** `BrokenStreamsTest.anErrorCannotSendCommandsToTheTerminal`.
