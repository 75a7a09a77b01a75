# Four open PostgreSQL blocks ended a small node

**Found by** an independent tester (a model), on the operator's side.

**How it showed.** Four connections each copied 28 MB in a block, and a node of 384 MiB ran out of heap.

**Cause.** The port's budget had a floor of 160 MiB, on a heap of 144. The plan counted it as 16 MiB, and off the heap.

| Option | Verdict |
|---|---|
| Drop the floor | The smallest node would take a COPY of only 5 MB |
| Take the room from mirrors and resolvers | Short reads would pay all the time for something rare |
| **A small share, and a loan beyond it** | Chosen |

**Fix.** A `HeapBudget` holds its share in the third of the pool that neither side is sure of. A holder that does not fit borrows from the node's one `Overdraft`, which lends only heap that it sees free, if need be after a collection. A crowd may borrow a twelfth of `node.memory`, and one holder a quarter.
Unread answers had a floor too, and no place in the plan. They now have a share. The floor for arriving bodies let two writes of 30 MB exhaust the network buffers, so only one large body may now exceed that share.
At first a large parameter on this port was refused for good, since its connection and its INSERT counted as a crowd.

**What is left.** The heap is looked at when a loan grows, so other shares can still fill beside a loan that stays. The network buffers that carry a write to its replicas have no share, though a write that could never fit in them gets `TOO_LARGE`.

**Cost.** Under 1.8 GiB fewer large blocks fit at once. A very large request can cause a full collection. Clients that do not read are dropped sooner.

**Tests.** `SmallNodeRequestsTest.aSecondLargeBlockIsRefusedUntilTheFirstHasEnded` with `HeapBudgetTest` and `ClientBuffersTest`.
