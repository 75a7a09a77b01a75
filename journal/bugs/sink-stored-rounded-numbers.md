# The sink stored numbers that the converter had rounded

**Found by** an independent tester (a model), on the Kafka sink. A reviewer (a model) found the same for TEXT.

**How it showed.** With `JsonConverter`, a DECIMAL took 987654321098765.01 as 987654321098765.00, and an INTEGER took 7.00000000000000001 as 7.

**Cause.** The sink counted the digits of the double, but a long number can round to a short one.

**Fix.** A double without a schema fits only REAL and DOUBLE, also within a nested value. Taking it where a column has at most 15 digits would have spared most prices, but still rounds a longer number that the column should refuse.

A second tester (a model) found that this also refused the epoch seconds 1799143200.25. A timestamp drops digits beyond the microsecond anyway, so it takes a double whose neighbours are less than a microsecond away.
The same tester's `{"place": {"lat": 52.5}}` stays refused: JSON text keeps every digit, and nothing tells 52.5 from 52.50000000000000001.

**Cost.** Whoever sends fractions to exact columns without a schema must change to `ByteArrayConverter`, or send strings.

**What is left** is Connect's. Its converter gives the same `Long` for 1 and for 2^64 + 1, and cuts numbers to a schema's type. A record that it refuses reaches a task no more than a filtered one does, so the sink cannot wait for its dead letter.
`ByteArrayConverter` has neither fault.

**Tests.** `RowBatchTest.aNumberThatMayHaveBeenRoundedFitsOnlyAColumnThatRounds`, `aDoubleIsATimeWhileItTellsMicrosecondsApart`, and the `expectedFailure` tests there and in `SinkTaskTest`.
