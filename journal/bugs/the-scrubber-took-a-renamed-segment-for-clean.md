# The scrubber took a renamed segment for a clean one

**Found by** `LogScrubTest`, which failed once on a machine with a load of over 100. It looked like a flaky test.

**How it showed.** The scrubber said that a voter was done, and that voter still had the segment of its log with an old DELETE's condition. So `erased` could be reached while a file held the text. The scrubber also remembered the voter as clean, and never looked again.

**Cause.** The scrubber ends a term so that Ratis closes the open segment, and closing renames the file. If that fell between the scrubber's listing and its reading, we expected a `NoSuchFileException`, and handled it. But Ratis's reader logs that exception and then reads the file as empty. That one log line gave the cause away.

**Fix.** After reading a segment, the scrubber checks that the file is still there. A segment's name is never used again, so it was then there when it was opened.

**Test.** `OldConditionsTest`, which fails without the check.
