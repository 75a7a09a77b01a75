# Pinned carriers hung a JVM for good

**Found by** a developer (a model), once, in a test's JVM on four cores while a cluster started.

**How it showed.** No virtual thread ran any more. All four carriers were in class loading or in initialisers, and the holder of a jar's lock waited for another lock that was presumably promised to a virtual thread without a carrier.

**Cause.** On Java 25 a virtual thread keeps its carrier if it blocks under a native frame, as it does while a class is loaded or initialised. The scheduler does not make up for that. A node of one core has one carrier, so one such wait for another virtual thread is enough.
Heartbeats run on other threads, so such a node would stay a member. It has not been seen on a real node.

**Fix.** `SpareCarriers` looks twice a second. If virtual threads are queued and the carriers have used no CPU since its last look, it adds a carrier, and it takes the spares back once nothing is queued.
More carriers from the start would only have made the hang rarer, and would give requests a larger share of a full node than seals and reads.

**Cost.** Such a hang lasts about a second. While virtual threads are queued, each look lists the process's threads.

**Test.** `SpareCarriersTest` pins the only carrier in an initialiser that waits for another virtual thread. It hung without the spares.
