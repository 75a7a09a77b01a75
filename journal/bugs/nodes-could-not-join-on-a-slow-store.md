# With a store at 6 s a request, nodes could not join

**Found by** an independent tester (a model), on crowds and outages. A developer (a model) reproduced it.

**How it showed.** A new node could never read the record, and `CREATE TABLE` failed after 80 s.

**Cause.** Each request began with 5 s for its attempt, and the store counted as down after 4 s of silence. Probes got through and ended the outage, but nothing was learned from them,
so the next read failed again. A joining node also allowed only 5 s for the record.

**Fix.** The time that a probe took, up to 10 s, is added to both limits until an answer is quicker. The record gets 10 s everywhere, and a definition 60 s.

**Cost.** A store that was that slow and then fails is known to be down that much later. One that takes over 10 s still counts as down.

**Test.** `StoreHealthTest`.
