# DDL that was refused as `not_written` took effect

**Found by** an independent tester (a model), on the clients.

**How it showed.** The store went down just before `DROP TABLE ... PURGE`. The answer said `not_written`, and the table was erased when the store came back.
Clients resent other statements on the strength of that outcome.

**Cause.** The leader did say `unknown`, but `Answer.refused` overwrote every outcome with `not_written`. The SQL layer took that for a lost race, and sent the
edit again under a new ID, which was then truly refused.

**Fix.** A refusal keeps the outcome that it has. I then went through each layer between the leader and the client:

- A refusal speaks for one attempt. `Attempts` makes it `unknown` if an earlier attempt got no answer and could still be taken, or if the leader may have
  forgotten one, after a restore or many edits. An edit of a revision that has passed can never be taken, so a lost race stays certain and is judged again.
- An edit that the catalog refuses has been in the record, so it is `unknown`.
- A statement that stops waiting for its edit, by a timeout or a cancellation, had no outcome, and now has `unknown`.
- `PURGE TABLE` erases every dropped table of a name. Once the first has gone, a failure is `unknown`.

The review proposed that `Problem.withOutcome` itself never lower an outcome. I read its callers instead. The others that set `not_written` do so before
anything has been sent, or count attempts, and there the inner outcome is that of a read, such as a refresh. They need to overwrite it.

**Cost.** Under faults, a few statements that did nothing say `unknown`. The controller's answers have a new field.

**Tests.** `DefinitionsTest.anEditThatTheOutageHasCaughtHalfWayIsOfUnknownOutcome` and `AttemptsTest`. The last two items above have no test of their own.
