# Undoing a swap of tables drops their plain views

**Found by** an independent tester (a model), on the fix that moves a plain view to the table that it reads. That fix caused it. **It is open.**

**How it showed.** Rename `a` to `a_old`, create `a`, drop `a`, and rename `a_old` back. The views of `a` are gone, where `5a5a387d` kept them.

**Cause.** The views move to the new `a`, and go with it. Either rule loses views in one order of statements, and the finished swap is the commoner one, so the fix stays.

**No fix was tried.** A view could stay behind when its table is dropped, if another table has had its name. `PlainViewHomesTest` has an expected failure for the other order, in which the old table is dropped between the two renames.
