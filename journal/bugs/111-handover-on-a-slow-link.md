# A handover never ended on a slow link, and a planned stop lost an accepted batch

**Found by** an independent tester (a model), on the log.

**How it showed.** With links of 200 Mbit/s, a 30 MB batch was accepted and its leader drained. The partition took no write for as long as it was watched, while the old leader sent the
record again and again. With SIGTERM the batch was lost.

**Cause.** Fixed times, each shorter than one record's way across the link:

| Wait | Was | Is |
|---|---|---|
| For a fetch | Asked again after 1 s under a new ticket, which threw away the answer on its way | The ticket stays. A repeat asks for an empty answer, which follows the first on the same line, so it shows a loss without any guess at the speed |
| For the predecessor's answer, which queues behind its rows | 340 ms, and 2 s more as a straggler; then the recovery went on without its accepted rows | As long as it answers pings, up to a minute |
| For late pings of that node, or of the source | 1 s | 5 s, if it has answered since the recovery began and the controller has it running |
| For a stream's acknowledgment | 10 s, then a new connection and the same record again | Twice as long each time |
| For a stopping node's rows | 10 s | 35 s more while another replica lives |

The tester put the quick loss down to late pings. The second row explains it without them: two copies of the record take 2.4 s.

Lengthening the fetch's limit was the first idea. Each repeat would still have sent the record once more, on a link that is already full.

**Cost.** A predecessor that answers pings while its stream is dead holds its partitions up until the stream is dialled again, 10 s as a rule. A stop can take 45 s, and `down` kills after 30 s.
A link that needs longer than that for the accepted rows still loses them in a stop; `drain` has no such limit on its fetch.

**Test.** `SlowHandoverTest`. No test covers the longer stop, or the 5 s for pings.
