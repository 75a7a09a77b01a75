# Python sent a lost batch again into other columns

**Found by** an independent tester (a model), by reading the clients.

**How it showed.** A batch was accepted and then lost with its leader. Two columns swapped their names, and `flush()` wrote its values into the wrong one.

**Cause.** A body names its columns, and a node reads it under the latest schema.

**Fix.** The answer to a write at `accepted` has the `schema_version` under which it was read. Before resending, the producer compares that with the table's `replaced_columns`. If one of the batch's names is there and the batch is really lost, it raises `POSITION_LOST`.

**Cost.** One call for each batch that is sent again. Nodes of earlier releases tell no version, and nothing is checked then. An ALTER that runs during the resending itself can still come between the check and the write.

**Test.** `test_a_lost_batch_is_not_sent_again_into_other_columns`, and the next.
