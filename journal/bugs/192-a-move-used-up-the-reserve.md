# In an outage, a node that took over another's replicas shut out quiet producers and status calls

**Found by** an independent tester (a model), on crowds and overload.

**How it showed.** With every backlog at 74%, one node died or was drained. Its successor reached 135% of `hot.max_bytes`, and refused single rows and status calls until the store was back.

**Cause.** The reserve for light users was "whatever lies between 80% and 100% of the budget". Catching up is not admitted, so it could fill that, and the room for fences too.

**Fix.** Leaders count what they admit above 80%, and pings carry the counts. A node is judged by the lower of its real fill and 80% plus what its leaders have admitted.
Floods are still refused at once, and light users get the same 20% however the node got full. At 200% nothing passes, and a node with a full disk reports that figure.

Keeping the controller from moving replicas to a node without room was the tester's hint. It would leave rows on two disks for the whole outage, and not help a node that returns to more than it can hold.
A first version gave each leader a fixed third of the reserve, without telling anyone. The test of floods without names showed that it let middling floods past their limit on nodes that were not overfull at all.

**Cost.** A backlog can pass `hot.max_bytes` by what moves bring, as before, and now by the reserve on top.
A node above 125% is still sent nothing that a quorum can do without, so a move to it, and so a drain, ends only when the store is back. Pings have two more fields.

**Tests.** `FairSharesTest.nodesThatMovesHaveOverfilledServeQuietProducersWithinABound` failed without the fix. `aNodeThatReturnsToMoreThanItsBudgetServesQuietProducers`
covers a node that was away during two floods; its one run without the fix failed on a mistake in the test, so it proved nothing.
