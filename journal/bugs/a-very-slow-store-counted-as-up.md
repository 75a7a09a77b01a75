# A store that took over 10 s counted as up, and kept the controller waiting

**Found by** an independent tester (a model), on the core.

**How it showed.** The store took 12 s for each request, and two voters were paused for 15 s. No node served again, though all did within 3 s once the store went down altogether.

**Cause.** A controller without a lease waits for its record in the store, unless the store is known to be down. Its reads give up after 10 s, but a probe of any length counted as an answer.

**Fix.** A probe that takes over 10 s is no answer.

**Cost.** Such a store is down, so `durable` writes are refused at once.

**Test.** `StoreHealthTest.aStoreWhoseProbesTakeOverTenSecondsStaysDown`.
