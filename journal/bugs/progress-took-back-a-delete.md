# Progress took back a DELETE, and an ERASE

**Found by** an independent tester (a model), who restarted a keyed table's committer while asking about an old DELETE.

**How it showed.** `/v1/progress` said `waiting` for `resolved`, long after a wait on the same token had returned. It said the same of the watermark's own token while a DELETE was being listed.

**Cause.** A new resolver answered "no DELETE is listed" until it had loaded its chain. And the watermark's token took the table's latest schema version, and with it a DELETE that was not listed.

| Option | Verdict |
|---|---|
| Fail only until the chain is loaded | Too little. A loaded chain lacks the lists that its predecessor had not saved, and after an ERASE it is empty |
| Store the last listed DELETE in the definition | An edit for each DELETE, and a new format |
| **A resolver proves nothing until it has listed every DELETE that existed at its first fresh cut** | Chosen. A new leader treats the rows that it recovered in the same way |

A resolver's answer never falls, even if it loses lists. So the watermark's token can take the schema version before the first DELETE that is not listed, and never goes backward.
Each node remembers the last DELETE that it has heard to be listed, and asks only about later ones. Without that, the watermark would be `null` on every node after each ERASE, until the whole table was listed again.

**Cost.** A node that has not heard about the last DELETE gives `null` for `resolved` while the resolver is down or catching up.

**`erased` had a relative.** A cut after an ERASE and an ALTER was compared with the latest ERASE, so a second ERASE took it back. It is now compared with the ERASEs up to its own version.
The definition does not keep every removed ERASE. While a later one is removed and not yet scrubbed, such a cut is `unproven`.

**Tests.** `StoredPositionsTest.resolvedStaysBeforeADeleteUntilThatIsListed` and `aNewResolverDoesNotTakeBackADelete`, and `ErasuresTest.aLaterEraseDoesNotTakeBackThatACutIsScrubbed`.
