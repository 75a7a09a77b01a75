# Some failures had no outcome or hint, and an idle producer's `flush` failed

**Found by** independent testers (models), on the clients.

| How it showed | Cause | Fix |
|---|---|---|
| A status call that reached no leader had no `outcome` | Only `not_written` was turned into `unknown` | Every outcome but `written` is, over HTTP too |
| The Java client's own `OVERLOADED` and `UNAVAILABLE` had no retry hint | Nodes add one on the way out, and these pass no node | The client adds one as it gives up. Adding it sooner would slow its own retries |
| `flush` on a resumed producer that had sent nothing failed once the client was closed | It asked for the inherited batches' token only then | The producer asks as it opens. Asking as it closes would hold `close` up in an outage |

**A failed attempt.** At first an opening failed with that call, which nodes of 0.4.0 refuse.

**Cost.** One more status call to open an ID that has batches.

**Tests.** `ProducerTest.theClientsOwnRefusalsHaveAHintAndAnOutcome` and `aResumedProducerThatSentNothingHasItsTokenAfterTheClientIsClosed`.
