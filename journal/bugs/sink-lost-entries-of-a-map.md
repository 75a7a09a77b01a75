# The sink lost entries of a map, and respelled numbers

**Found by** an independent tester (a model), on the Kafka sink.

**How it showed.** Three Timestamp keys within one second became one entry, and a BYTES key became `[B@30f49428`. From JSON bytes, `-0.0` became `0.0`, and `0.0000001` became the text `1E-7`.

**Cause.** Keys and values of unknown classes went through `toString()`, and fractions through `BigDecimal`.

**Fix.** A key must be a string, number or boolean, and differ from the others as text. Unknown classes are refused. A fraction stays as it was written until its column's parser reads it.

**Cost.** Such maps are now bad records.

**Tests.** `RowBatchTest.aMapIsRefusedUnlessEachKeyHasATextOfItsOwn` and `aFractionInBytesKeepsItsSpellingAndSign`.
