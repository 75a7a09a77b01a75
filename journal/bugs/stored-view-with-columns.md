# The upgrade breaks a view with `COLUMNS` in its WHERE

**Found by** an independent tester (a model), on this round's fixes to SQL.

**How it showed.** Such a view of 0.3.0 cannot be read, and `DROP COLUMN` failed with a message that named no view.

**Cause.** The new refusal of `COLUMNS` also judges stored views.

**Fix.** Only the message: it names the view, and says to drop it and make it again.

**Cost, and what is left.** Still open. The view does not answer, and blocks dropping and widening columns until it is dropped. Letting newer columns pass was written, but left out untested.

**Tests.** `ViewKindTest.expectedFailureOfAStoredViewWithColumns`.
