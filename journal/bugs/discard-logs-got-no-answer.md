# `discard-logs` took effect and got no answer

**Found by** an independent tester (a model), once.

**How it showed.** The voters had lost their disks, and the command went through a node that had run on. The restore went ahead, but the connection closed without an answer.

**Cause.** Such a node must start afresh, and put that off for 3 s at most. The call ended only once the restore had committed. That can take longer, and cannot happen at all
while the restore needs this very node as one of its three. The node also stopped waiting before the answer was written. Which of these the tester met is not known.

**Fix.** The controller says when the store has the new incarnation and only nodes are awaited, and a node that has been replaced takes that for done. It starts afresh once its operators' answers are written.
Waiting longer was rejected, since the restore and the node would wait for each other.

**Cost.** If the controller's leader is lost between that answer and its commit, the next one asks for the command again.

**Test.** `SurvivorsTest.aSurvivorAnswersTheOperatorBeforeItStartsAfresh`.
