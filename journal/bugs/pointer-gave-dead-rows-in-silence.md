# A table's `pointer` gave dead rows in silence

**Found by** a review of the manual (by a model), which had it as advice.

**How it showed.** A reader that opened the metadata which `pointer` names got replaced and deleted rows, and no error.

**Cause.** Position deletes belong to publications, which only the catalog hands out.

**Fix.** For a table with a primary key, a DELETE or a pending ERASE, that metadata holds only a `format-version` whose text says to use the catalog. No node reads it. Changing the pointer itself would have made earlier builds take the store for moved.

**Cost.** Such a table cannot be opened by other engines while no node runs. Metadata that an earlier build wrote stays readable until the table's next commit.

**Test.** `PublishedStoreTest.aMovedStoreShowsNoDeadRowThroughTheCatalogOrThePointer`.
