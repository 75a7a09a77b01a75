# A view that no longer compiled stopped `resolved`

**Found by** an independent tester (a model), on upgrades.

**How it showed.** After an upgrade that refused one stored view, its table's stage `resolved` never moved again.

**Cause.** Each step asked all the table's views for their columns, and failed with the first that could not say.

**Fix.** The resolver leaves such a view out. The view's own stage reports it.

**Cost.** It tries to compile the view in each step.

**Test.** `ViewPartialsTest`.
