# A DELETE that could not reach a partition blamed the controller

**Found by** an independent tester (a model), on the operator's tools.

**How it showed.** With two of five nodes down, the error said that the controller was out of reach. A SELECT named the partition, the nodes and the command.

**Cause.** After a failure, the statement asks whether a definition has changed meanwhile. No time was left for that, and this second failure replaced the first.

**Fix.** A transient failure stands if the question fails. A lasting one still gives way, since it may rest on an old definition. It costs nothing.

**Test.** `MissingReplicaTest`.
