# The sink stored a key's bytes as base64

**Found by** an independent tester (a model), on the Kafka sink.

**How it showed.** With `ByteArrayConverter` for keys, `meter-17` became `bWV0ZXItMTc=` in a TEXT column.

**Cause.** Any value for TEXT went through the code for nested JSON.

**Fix.** TEXT refuses bytes, and names `StringConverter`. Reading them as UTF-8 would be a guess, which a key of four binary bytes can pass.

**Cost.** Such records are now bad ones.

**Test.** `RowBatchTest.textTakesNeitherBytesNorObjectsOfAnUnknownClass`.
