# A second connector with its own key doubled a topic

**Found by** an independent tester (a model), on the Kafka sink.

**How it showed.** Under another name and another principal's key, a connector wrote all records again, and no task failed.

**Cause.** Producers and their bookmarks belong to a principal. The guard against another's key was in the group's commit, which a new connector does not have.

| Option | Verdict |
|---|---|
| Let the log search for the ID under other principals | Producers are stored by a hash of their whole name |
| Ask for the ID under each principal that has a key | Misses one whose key was revoked, which is the usual reason for a new one |
| **A fence of the same ID under a shared name, whose holder stands for the principal** | Chosen. The first wins, and it needs no new message or format |

A sink claims the ID before it opens it. While an ID has no owner, as after an upgrade, the node also asks under each principal that has a key.

**A failed attempt.** The claim was first the ID behind a prefix, which a second tester (a model) found too long for topics of 237 to 248 characters. It is now as long as the ID (`aTopicIsWrittenThoughItsProducerIdHasTheGreatestLength`).

**Cost.** Two more status calls for each opening, and one for each principal the first time. Any key that may write the table can claim an unused ID.

**What is left.** Rows of an earlier release, whose principal has lost its keys and has not run this sink since, are not seen. Nor does a node of that release check a claim.

**Tests.** `KafkaConnectTest.aSecondConnectorFailsWithAnotherPrincipalsKeyThoughTheFirstKeyIsRevoked` and `aProducerWithRowsAndNoOwnerGoesOnlyToThePrincipalThatWroteThem`.
