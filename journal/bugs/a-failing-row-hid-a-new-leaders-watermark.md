# A row that failed in a new leader's first step left a view without a watermark

**Found by** a developer (a model), by reading.

**How it showed.** A view failed on a row that came just after a failover, or lay in the history of a new view. That partition's watermark stayed `null`, and so did the stage's token.

**Cause.** A leader gives no watermark until the stage has reached its start record. The step that failed held the rows on both sides of that record, and was set aside whole.

**Fix.** A partition's step that fails is cut at its last start record, and the earlier part is tried alone.

**Cost.** One more attempt. If the row lies before the start record, the watermark is still `null`: the new leader cannot know how far its predecessor's had got, and files do not tell where batches ended.

**Test.** `StageWatermarksTest.aViewThatFailsInANewLeadersFirstStepRestsAtItsStartRecord`. `expectedFailureOfAFailedViewsWatermarkUnderALaterLeader` shows what is left.

**Built and undone.** Halving down to the failing row gave the next leader its predecessor's figure. But with the bad row last in a batch of rows 11 to 14, that figure was 13 under both, so a read there would split the batch.
That trades a `null`, which the manual allows, for a wrong answer. The end of that batch names a row that the view lacks.

**Not built.** A figure in the manifest is too low if its leader died before saving. That leaves replicating each stage's figure before it is given out, or keeping the ends of batches in data files.
Or the failing leader could enter its figure in the manifest as a cap, which every leader must lift there before it gives a higher one. That changes the manifest, and still leaves `null` if the leader dies first.

The cap was looked at again, and not built. A leader can only lift a cap that it knows of, so every new leader of every stage would have to read the manifest from the store before its first figure. In an outage all those
watermarks would then be `null`, which breaks a promise to mend a limit. Nor can a cap simply be final, since a row may pass later, as once it has expired.
A cap that holds for one epoch avoids both, but a leader would have to prove that no other served in between, which the log does not tell a stage.
