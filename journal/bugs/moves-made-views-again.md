# After many moves, views were made again from files

**Found by** an independent tester (a model), in surges on 36 machines with a patched build, and by the run on 300.

**How it showed.** 1,549 catch-ups from files, while idle nodes scanned 836M rows a second. On 300 nodes, views were still behind 220 s after the surge. No answer was wrong.

**Causes**, by reading. The tester named the first and the last.

1. A former leader that was silent for 2 s counted as holding nothing, and was not asked again. The question waited behind clients' writes.
2. Only the last leader and the replicas were asked. After two quick moves, the holder may be neither.
3. A handoff's minute was counted as 120 rounds, and each move starts a round. The count also ran on while the holder kept saving.
4. If the committer did not answer, pieces that had just been saved looked like a gap.
5. Each scan of the table's files filled one gap of each partition, of one move.

The first four make a new leader repeat some rows. A piece cannot be divided, so its save drops whole pieces of the old leader, which leaves holes in all of that node's partitions.

**Fix.** Every leader since the saved boundary is asked until it answers or has been silent for 10 s. A handoff runs out after a minute of the clock in which none of it was saved.
At first those questions also moved to the lane for small ones. That made its thread the busiest on a full node, and `FormatsTest` forbids a change of a released method's lane, so they moved back. The runs on many machines had them on that lane.
Without the committer, the manifest comes from the holders. Gaps that are still hot are filled first, and one scan copies the rows of all small ones that are not.

**Cost.** A former leader that is silent and not taken for down holds back its partitions' watermarks for 10 s, where it was 2. A node whose pieces wait for another's asks for the manifest every second.

**Not shown.** The surge on one machine had no catch-up from files before this either, so the gain under a surge has not been measured.

**Test.** `HandoverTest`, `HandoffPatienceTest` and `ManyGapsTest`. The fourth cause has none.
