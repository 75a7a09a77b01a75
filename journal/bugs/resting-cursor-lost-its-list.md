# A resting cursor lost its list of dead rows

**Found by** an independent tester (a model), following leads.

**How it showed.** A cursor over a search failed with "There is no object", after its list had been merged, deleted and evicted.

**Cause.** The resolver deleted a replaced list by `view.delete_after` alone.

**Fix.** A statement that has run for a quarter of that time keeps naming its lists to the resolver, which spares them. It uses the message that doubts a list, so there is no new one, and an older resolver only checks them. A lease in the file cache would not have served the scan's other nodes.

**Cost.** The resolver reads a long statement's lists once in ten minutes.

**Test.** `DeadRowFaultsTest.aReplacedListStaysUntilItsLastReaderHasEnded`.
