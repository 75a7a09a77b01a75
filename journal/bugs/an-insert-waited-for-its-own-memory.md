# An INSERT waited for its own memory

**Found by** an independent tester (a model), on the operator's side.

**How it showed.** An INSERT with a parameter of 15 MB got `OVERLOADED` after 10 s on an idle node of 384 MiB, every time.

**Cause.** The request and its rows had separate reservations. Each was of the largest size, and two of those never fit together.

**Fix.** The rows are a part of the request's `RequestMemory`, under one cap. Giving up the first reservation before taking the second would have let others in between, and refused a request that had already waited its turn.

**Cost.** None.

**Test.** `SmallNodeRequestsTest.anInsertDoesNotWaitForTheMemoryOfItsOwnParameter`.
