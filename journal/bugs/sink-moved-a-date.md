# The sink moved a date that had an offset

**Found by** an independent tester (a model), on the Kafka sink.

**How it showed.** A DATE took `2027-01-05T19:00:00-05:00` as 6 January. HTTP refuses it.

**Cause.** A date's text was read as a timestamp, and passed if that was midnight in UTC.

**Fix.** The parser that HTTP uses reads it.

**Cost.** `2027-01-05T00:00:00` is refused too, as over HTTP.

**Test.** `RowBatchTest.aDateIsNotReadAsATime`.
