# The sink has its own JSON converter

**Problem.** Connect's `JsonConverter` wraps whole numbers, rounds fractions and puts defaults for nulls, all before the sink sees a record. A record that fails before the sink looks like a filtered one, so a crash can lose its dead letter.

**Options.** Refusing doubles without a schema was a guess, and missed wrapped numbers and defaults; it is deleted. `ByteArrayConverter` alone shuts out envelopes and transforms.
So a connector names its converters, `JsonConverter` is refused, and `ExactJsonConverter` takes its place. It hands an unreadable record to the sink, which waits for the report.

- `Flatten` and `Cast` know only longs and doubles. A fraction is a double where that double's shortest spelling has the same value, and the sink reads it by that spelling. Other numbers keep their digits, as text on request.
- Defaults are left out of the schemas, since transforms also put them for nulls.
- A task cannot see the worker's key and header converters, and either can fail. So `errors.tolerance=all` needs all three named.

**Cost.** Avro topics, and connectors that transform fields, have no dead-letter queue: a bad record stops the task. The converter's speed was not measured.

**Tests.** `ExactJsonConverterTest`, `SinkConfigTest`, `KafkaConnectTest`.
