# Answers that nobody read piled up

**Found by.** An independent tester (a model), on limits and guards.

**How it showed.** One client sent 6,000 HTTP requests and read nothing. The node kept 804 MiB of answers, and the connection.

**Cause.** A request counted as answered once its answer was queued. Only streamed answers had a time limit.

**Fix.** An HTTP connection takes its next request only when its answers are leaving. `UnreadAnswers`, on the HTTP and native ports, counts what waits and drops a client that takes none of it for 60 s, or for 2 s while the node's total is over its budget. A large value leaves in pieces, so a slow reader shows progress.

**Cost.** A slow reader can be dropped early while others have filled the budget.

**Test.** `StalledClientsTest.answersThatNobodyReadsStopTheRequestsBehindThem` and `everyBudgetComesBackWhereverAClientStops`. My first version of the former sent 400 requests and passed on the old code too, which closed the connection for its depth of 128. It now sends 120.
