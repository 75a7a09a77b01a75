# A row that failed in a new leader's first step left a view without a watermark

**Found by** a developer (a model), by reading.

**How it showed.** A view failed on a row that came just after a failover, or lay in the history of a new view. That partition's watermark stayed `null`, and so did the stage's token.

**Cause.** A leader gives no watermark until the stage has reached its start record. The step that failed held the rows on both sides of that record, and was set aside whole.

**Fix.** A partition's step that fails is cut at its last start record, and the earlier part is tried alone.

**Cost.** One more attempt. If the row lies before the start record, the watermark is still `null`: the new leader cannot know how far its predecessor's had got, and files do not tell where batches ended.

**Test.** `StageWatermarksTest.aViewThatFailsInANewLeadersFirstStepRestsAtItsStartRecord`. `expectedFailureOfAFailedViewsWatermarkUnderALaterLeader` shows what is left.

**Dropped on paper.** Halving down to the failing row gives a figure that is high enough, but it can lie inside a batch, which a read there would split. The end of that batch names a row that the view lacks.
A figure in the manifest is too low if its leader died before saving. That leaves replicating each stage's figure before it is given out, or keeping the ends of batches in data files.
