# What a DELETE or ERASE found could have been lost like a cached file

**Found by** a reviewer (a model), as a trap in keeping positions in place of conditions. It already stood for the condition of a pending ERASE.

**How it would show.** The only copy on a node was in the cache. Once that evicted it, the table was unreadable there for the length of a store outage. A DELETE's positions are needed for good.

**Fix.** Both kinds of object have [copies of their own, and a sweep](../../docs/internals/definitions.md).

| Question | Answer |
|---|---|
| When is an object an orphan? | Age cannot tell, since an edit can wait out an outage. But a schema version is made once and a DELETE is converted once, so a definition that has passed both and names another object proves it |
| Whose definition? | The catalog's and the controller's must agree. After an old record is put back, they can differ for long |
| Heap or mapping? | A read needs up to 200 objects at once, so a bounded cache on the heap would load each again for every read. They are mapped |
| A fetch that ends after a scrub? | A copy is saved only while a definition names it, under the lock that the scrub takes |

**Cost.** Every node keeps every such object on its disk, outside `cache.max_bytes`. The object of a failed statement stays until its table's next schema version.

**Tests.** `DeletedPositionsTest`, and `BackupsTest.theConditionOfAPendingEraseAndThePositionsOfADeleteComeBackWithTheirTable`.
