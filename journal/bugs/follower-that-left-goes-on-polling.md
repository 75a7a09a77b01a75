# A `follow` whose client had left went on asking the leaders

**Found by** a developer (a model), with a test that breaks off each protocol at each step.

**How it showed.** A client followed a quiet table with a timeout of an hour, and closed its connection. Its statement ended, but `stage_waiters` stayed above 0 on the
table's leaders. Each such client left a loop that asked all of them for their figures every 2 s, for half of its timeout. The loops held no place, so nothing bounded their number.

**Cause.** The statement waited on a copy of the loop's result, and cancelling it reached only the copy. The loop was also a chain of futures that grew with each turn.

**Fix.** The loop completes one future, and ends when anyone else has completed it. The statement does that when it ends. A wait for a stage already went by turns, and the watermark stream looks for its client on each.

**Cost.** None.

**Test.** `BrokenConversationsTest.aClientThatLeavesHoldsNothing`.
