# A change of retention took a view's watermark back

**Found by** an independent tester (a model), on the core.

**How it showed.** Under writes, `ALTER TABLE ... SET (retention = ...)` made a view's watermark fall by some rows, until the view had been rebuilt. With eight views it took four changes.

**Cause.** A new retention replaces the view's stage, and the new stage starts from the old one's watermark. The old one went on working and reporting until all of the node's stages were swapped, so it could pass the figure that it had handed on.

**Fix.** Handing the watermark on also stops it, under one lock. Views and indexes share this path, and no other change of definition replaces a stage.

**Cost.** None.

**Test.** `RebuiltStageTest` has the old stage take a step between the two moments.
