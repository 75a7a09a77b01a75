# The sink wrote by the columns from before an ALTER

**Found by** an independent tester (a model), on the Kafka sink.

**How it showed.** A record that was sent within 5 s after an `ALTER TABLE` was rounded for a widened column, went into a renamed one, or lost a dropped field without a report.

**Cause.** A run looked at its table every 5 s, and at once only for a record that did not fit.

**Fix.** A batch already waited for an answer of the brokers from after its records were read. It now waits for such a description of the table too. If the columns or the table differ, the records are read again.
[The nodes' rule](java-values-went-by-old-columns.md) covers an `ALTER` after that. It would not do alone: it lets a plain rename pass, and sees neither a new column nor a new table of that name.

**Cost.** One lookup for each table, at most every 20 ms in a task, beside the question to the brokers. Throughput was not measured again.

**Test.** `SinkTaskTest.aRecordThatComesJustAfterAnAlterGoesByTheNewColumns`.
