# A wrong key could lock the sink out of an empty partition

**Found by** a reviewer (a model), reading [the claims](second-connector-doubled-a-topic.md).

**How it showed.** In a test, one principal had opened a partition's producer without a claim, as earlier sinks do, and had no rows there. Another principal claimed it, and the first was refused for good.

**Cause.** An ID without an owner counted as used only if it had rows.

**Fix.** It also counts as used if another principal has opened it and the claimant has not. Rows still count for more.

**Cost.** A principal that once opened the ID keeps others out for as long as it has a key.

**Test.** `KafkaConnectTest.anEmptyPartitionWithoutAnOwnerGoesOnlyToThePrincipalThatOpenedIt`.
