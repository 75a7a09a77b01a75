# Python refused to resume a split write whose rows were all there

**Found by** an independent tester (a model), on the [fix for skipped rows](python-skipped-rows-that-were-deleted.md).

**How it showed.** A killed job's rerun got `INVALID_REQUEST`, because of a DELETE from before its write began. On nodes of the last release it got that without any DELETE.

**Cause.** The bookmark had one first batch and one `last_removal` for all its pieces, so the client counted other writes' rows too. An old bookmark stood for every batch of its ID. A node that gave no `last_removal` seemed to have changed it.

**Fix.** Each piece has its own batches and `last_removal`, and only those to be skipped are counted, or forgotten. An old bookmark's only piece is taken to be the last batches, if they have just its number of rows. On old nodes the client skips, as it used to.

**Cost.** A bookmark has 512 characters, so beyond about 15 pieces the oldest lose their origins. After a DELETE such a piece is judged by all of the ID's batches, and may be refused.

**Tests.** In `test_split_writes.py`: `test_a_write_goes_on_though_the_rows_of_another_were_deleted`, and the two after it.
