# A cut that had lost its floors brought removed rows back in views and searches

**Found by** a new independent tester (a model), on the operator's tools.

**How it showed.** The Java client of 0.2.0 read 2 from a view, and 5 at that result's own cut, where `CUT_EXPIRED` was promised.

**Cause.** That client writes a token anew, without the floors at its end. Only a scan of files checked a cut against the catalog's floors, and pieces that were made before the floor served it whole.

**Fix.** Each read of a statement with `at` is checked once, before any tier is asked, against the floors that a new cut would have. A filter on time that excludes the removed rows still passes.

**Cost.** An old cut now expires as soon as the floor is in force. Before, it could be repeated from pieces or the hot tier for a while. A read with `at` also fails while its node cannot tell the floors.

**Test.** `RetentionCutsTest`, which also covers writes' tokens.
