# Rows that retention had removed came back on a node that was cut off

**Found by** the fault checker, once. The manual then called it a limit. An independent tester (a model), on histories of requests, made it repeat.

**How it showed.** A query node lost its links to a table's committer and to the store, and kept its lease. After another node had answered without a row, it answered with it, even with that answer's cut as `after`.

**Cause.** A cut took its retention floors from whichever catalog version its node happened to know.

**Fix.** A floor now comes in force by an edit of the table's definition, in four steps that `docs/internals/lake.md` describes. The lease on definitions does the work: the floor is first announced,
and enforced only when every node that can serve knows that it is due. Such a node asks the controller before each cut, and one whose catalog lacks an enforced floor reads the store or refuses.

**What we did not do.**
- Asking the leaders for their floors fails when a new leader knows none.
- The review's plan has one edit, and reads that wait until it has settled. With a node down that stops a table's reads for 11 s at each floor, which under a short retention is always.
- Keeping the floors in the definition would spare the catalog, but one floor of 100,000 partitions is over a definition's 1 MiB.
- With the catalog's commit as the deciding moment, reads would have to ask the store while a floor is due, and an outage that began then would stop them to its end.

**Cost.** Each floor takes two edits of the definition and four commits instead of one. Retention needs the controller's quorum, and lags by 11 s while a node is down.
While a floor is due (a moment, or 11 s with a node down), the table's reads take the general path and a trip to the controller, and fail if it has no quorum.
At first its watermarks then had no tokens, which broke another promise, as the tester's recorded history showed at once. They now have the floors last known, and every read at one, `follow` too, checks those.
A node that holds its lease through the store alone loses it at a floor, as at any other change of a definition. The root and the definition each have new fields, which older ones lack.
Floors that an earlier release set are not counted, so they are known only through the catalog, as before, until the table's next floor.

**Tests.** `RetentionTest` now has readers that hear of the catalog and the definition late, and two planted bugs that it must catch; one is the old behaviour. `FloorsInForceTest` covers the reader's side.
