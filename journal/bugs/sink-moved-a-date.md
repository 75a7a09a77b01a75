# The sink moved a date that had an offset

**Found by** an independent tester (a model), on the Kafka sink.

**How it showed.** A DATE took `2027-01-05T19:00:00-05:00` as 6 January. HTTP refuses it.

**Cause.** A date's text was read as a timestamp, and passed if that was midnight in UTC.

**Fix.** The parser that HTTP uses reads it, less a time of midnight with no offset from UTC.

**A failed attempt.** The first fix refused `2027-01-05T00:00:00Z` too, which had always been stored rightly. A second tester (a model) found that.

**Cost.** None.

**Test.** `RowBatchTest.aDateIsNotReadAsATime`.
