# A frame that was damaged on its way got a final error

**Found by** an independent tester (a model), on the clients and connectors.

**How it showed.** A bit was flipped between a Java producer and its node, and the producer stopped with "A frame is damaged".

**Cause.** The node ended the connection with `INVALID_REQUEST`, which every open call then got. Nothing was wrong with those requests, but that code is never retried.

**Fix.** The code is `UNAVAILABLE`, as for any lost connection. The outcome stays `unknown`.

**Cost.** A client that itself makes wrong checksums tries until its deadline.

**Test.** `ConnectionTest.aCallWhoseFrameIsDamagedOnItsWayMayBeTriedAgain`.
