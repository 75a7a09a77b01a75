# Each follower asked every leader

**Found by.** A comparison with the 0.5.0 preview.

**How it showed.** 9,500 `follow` clients that came at once got a sound node marked slow.

**Cause.** Found by reading. Each follower asked every leader for its figures and for news, at least every 2 s, on the thread that also answers probes.

**Fix.** A node's followers of one table share those questions (`WatermarkFollowers`).

**What failed or was guessed wrong.** The verdict was not reproduced, so the fix is not shown to end it. The load did not retry, and the node refused all but 376 of its followers.

**Cost.** A new follower can wait for one more round of questions.

**Test.** `WatermarkFollowersTest`.
