# The Kafka sink

## The problem

Readings that were already in Kafka could come in only through a JDBC sink: 12,300 rows a second when tuned, and one `kill -9` of its worker left 16,000 duplicates.
Connect commits offsets after the write, so any sink that relies on them delivers at least once.

## What others got wrong

Read before designing, with `WorkerSinkTask` of Kafka itself.

| Report | What happened | Here |
|---|---|---|
| snowflakedb/snowflake-kafka-connector #1476 | The task's thread rewound to the failed record while an I/O thread rewound to the stored offset. The later one won, and the rows between were lost | Other threads only complete futures. There is one rewind, to the bookmark, at the start of a run |
| databricks/iceberg-kafka-connect #200 | A task that runs on after a rebalance is not fenced | Opening takes over the producer ID |
| Altinity/clickhouse-sink-connector #1330 | `preCommit` returned offsets of rows that were still queued | Only acknowledged checkpoints are committed |

Facts of Connect that shaped the code:

- `context.offset` acts at the next poll, and `preCommit` can come between, with the offset from before. Taken as "the consumer has come this far", that skips rows. Removing the `rewinding` flag fails 8 of the task's tests.
- A `preCommit` that throws makes Connect rewind by itself, and a `RetriableException` makes it deliver the batch again. The sink does neither.
- For a partition that `preCommit` leaves out, Connect commits its own last offset without metadata. That would look like an operator's choice, so commits are all or none.
- The consumer has `auto.offset.reset=earliest`, so it jumps over lost records in silence. `none` is no cure, since a new group then cannot start.
- A task gets no topic ID, no log start and none of the worker's Kafka settings.

## Decisions

Only the chosen side of each was built.

**One way to recover.** Every failure, fence, restore and change of columns ends the run, takes the ID again and reads on from the bookmark. Keeping batches to send again would be
a second path, and could not refill a restore. The price is reading again what was in flight.

**A fenced task takes its partition back after 2 s.** Failing it looked safer, but the fenced one can be the rightful owner, when a stale task's opening arrives late. Both go on from the bookmark, so
taking turns is exact, and the stale one soon hears of the rebalance. Two connectors with different filters would take turns for ever and each skip the other's records, so the bookmark names its connector and one of them fails.
The connector's name is not in the producer ID: a renamed connector would write everything again, and a client would need the name for a token.

**Gaps.** Compaction, transactions and filters make gaps that look just like loss. A batch beyond a gap waits until the brokers say that the log still starts before it. The first design had only that and the bookmark, and on paper it failed
every idle transactional topic: its last offset is a marker, retention takes it, and the "next offset" is gone. A bookmark cannot move without a row, since the log refuses empty batches. So a quiet partition reads
its own tail, and the Kafka commit's metadata says "with bookmark B, nothing until C". That stays true through a restore. Records without rows that retention takes before this is noted still give the error, which is the safe side.
So does a new connector that retention overtakes in its first read.

**An admin client of its own**, and so one more required setting. Reaching into the context for Connect's consumer by reflection would save the setting, but gives no topic ID.

**The table goes by the original topic.** The bookmark must be read before the first record, so a table cannot depend on what a transform makes of a record. Routing one partition to many tables
would need a list of all tables that it ever wrote. A rename without `tidewater.tables` is an error.

**`durable` is waited for every 15 s, not for each batch.** A waiter makes nodes seal at once, so a durable producer would turn the stream into tiny files, and hold its memory through a store outage.

**The token comes from a status call that only reads.** Two ordinary calls could give the bookmark and the token, but they need the sink's own principal and the write right, and can fence it. Offset columns would cost every row and a scan.

**A key of another principal** sees no bookmark, exactly as after a restore that lost everything. This was missed at first, and would have doubled a whole topic. The commit now has 16 bits of the key's checksum.

**Java 25.** The client reads batches with `java.lang.foreign`. On Java 17, Kafka's `connect-plugin-path` lists the plugin as not loadable. A second client over HTTP would run there, but would be a second producer protocol to keep exact.

## What a second look on real processes found

**A topic that was made again doubled rows.** The first design asked the brokers only after a gap, and otherwise every 2 s. But a consumer at offset 100 reads on at 100 in the new topic, with no gap.
With a worker frozen while a topic of 100 records was replaced by one of 300, 200 new records went in under the old topic's bookmark, in 3 runs of 3. The task then failed, and the new prefix that it asked for gave 600 rows for 400 records.
Without the freeze, 5 runs of 5 passed, which nearly hid it. Now every batch waits for an answer to a question from after its records were read, and the same 5 histories are exact.
Asking only after a silence would be cheaper, but no length of silence is sure. A question is several requests, so a task asks at most every 20 ms, and under load a row waits up to that much longer. Batches do not wait for each other.
The rows before a bad record would now have been dropped with the failing task, so a run drains before it fails. The drain also waits for the answer: before, a record behind a gap was reported again at each change of columns.

**A new prefix is for the whole connector.** The error's advice would have doubled every other topic of it. It now says to give the topic its own connector.

**Connect's JSON converter changes numbers.** Without a schema it gave 1 for 18446744073709551617, and 12345678901234568.00 went into a DECIMAL for 12345678901234567.89. A wrapped number cannot be seen afterwards, and nor can
1.00000000000000001. So the sink reads bytes as JSON itself, and exact columns refuse a double of over 15 digits. That also leaves no converter to fail, and so no report that Connect does not wait for.
`StringConverter` was not taken for this, since it replaces malformed UTF-8 in silence.

**A wrong guess:** that 300 partitions stall the sink. The test's producer was waiting: it wrote to partitions that were still being made, got `OutOfOrderSequenceException` until its delivery timeout, and dropped 9 records.

## A token for the wrong topic

A token's request had only the topic's name, and a topic that is made again reuses its offsets. So offset 0 of the new topic got the old topic's token at once, for a row that no table had.
The bookmark already held the topic's ID. A request can now give it, and every answer names it. For a bare name, only the sink can know:

| How the sink could say that a name has moved on | |
|---|---|
| A last bookmark | Needs a batch without rows, which the log and every reader of positions would have to learn |
| A fence of its own producer | Looks like any rebalance |
| Nodes ask the brokers | They would need Kafka's client and credentials |
| **It takes the producer ID `kafka-replaced:TOPIC_ID`**, and only then fails | Chosen. That is replicated and sealed like any fence, and one serves all partitions, also those that the new topic lacks |

A second connector that reads another Kafka cluster under the same prefix sets the mark too. The name is then really ambiguous, and callers of the first must give the ID.
While no sink had seen the new topic, a bare name still meant the old one, [until nodes asked the sink](bugs/kafka-token-of-an-earlier-topic.md).

## Speed

`SinkBenchmark`: one task, 6 million JSON records of six fields without schemas, 3 nodes with TLS, all on one machine whose 32 cores had a load of 30 to 47 from other work. Rounds alternate, and differ by more than the change does.

| Version | Rows a second, four rounds | Discarding sink | Ratio | The sink's share of the task's thread |
|---|---|---|---|---|
| First, 4 partitions | 387,000 to 459,000 | 509,000 to 701,000 | 1.26 to 1.57 | 23% |
| A loop over a map's entries, without `forEach` and `String.valueOf` | 336,000 to 527,000 | 504,000 to 690,000 | 1.17 to 1.50 | 17% |
| The same, 200 partitions | 417,000 to 481,000 | 538,000 to 734,000 | 1.29 to 1.74 | not measured |
| Every batch confirmed by the brokers, 4 partitions. Three rounds on about 4 cores at a load near 100, so not comparable | 324,000 to 347,000 | 293,000 to 527,000 | 0.84 to 1.60 | not measured |

The first two ran under the flight recorder. Connect's JSON converter takes 59% of the thread. The first profile put a third of the sink's time in `String.valueOf`, and the guess was a call that could not be inlined. With `DebugNonSafepoints`
the same third shows in the map's iterator, so it is probably cache misses on the converter's objects. Batches need no timer: rows wait only while a batch is in flight.

## Tests

`SinkTaskTest` runs the task between fakes on one thread, and 300 seeded histories with stale tasks, lost answers and restores. Of four planted bugs it first missed one, an answer that explained a gap from after its question, which now has a test.
`KafkaConnectTest` uses real processes. Its workers' logs show the frozen worker's batches being fenced when it wakes.
