# The documented restart waited for a drained node for ever

**Found by** an independent tester (a model), on the operator's procedures.

**How it showed.** The manual said to wait until `/ready` gives 200 on every node. A drained node never does, though it serves and has caught up.

| Option | Verdict |
|---|---|
| Call a drained node ready | Load balancers go by `/ready`, and should leave a node that is about to be removed. `RestartTest.aNodeThatIsLeavingIsNotReady` holds that on purpose |
| **Mend the procedure** | Chosen. All that a restart needs of a drained node is that it has caught up, which the same answer says |

No code changed, so there is no new test.
