# A full bookmark forgot that a call went on

**Found by** reading. No release had the note.

**How it showed.** A Python job went on with one write in a dozen calls, each of which failed in part, and was killed. Its next run had one row changed. The rows from that piece on were written twice, where the write should have been refused.

**Cause.** A bookmark has 512 characters. The notes that one piece continues another shared the last of that room with hints whose loss only causes a refusal, and were dropped like those. They also shared a list of 20 in memory.

**Fix.** The notes have a set of their own, and get room before the hints. If they do not all fit, one note without a digest stands for every piece.

**Cost.** With that note, a restarted job that repeats only some of its unfinished writes in one call is refused, and needs `allow_duplicates`.

**Test.** `test_a_difference_after_any_piece_of_a_long_series_of_calls_is_noticed`.
