# Stalled COPYs blocked all large ones

**Found by.** An independent tester (a model), on limits and guards.

**How it showed.** Two clients froze after 25 MB of a COPY, with `statement_timeout` at 5 s. 75 s later another key's COPY still got 53200.

**Cause.** The PostgreSQL port read its sockets without any time limit, while holding its memory.

**Fix.** A waiting read now wakes twice a second. A COPY ends with 57014 at `statement_timeout`, on a cancel, or after 60 s of silence if it holds over 1 MiB, and its connection goes on. A message that stalls halfway loses its connection after 30 s. A client that sits on an open block or an unread result is left alone until another is refused memory, since programs do pause in transactions. One that reads nothing for longer than its statement may last is dropped.

**Cost.** A COPY is now bound by `statement_timeout`, 5 minutes by default, as the manual said.

**Test.** `StalledClientsTest`: `aStalledCopyEndsAtItsStatementTimeoutAndKeepsItsConnection`, `anIdleBlockLosesItsRowsToAClientThatLacksMemory` and `everyBudgetComesBackWhereverAClientStops`.
