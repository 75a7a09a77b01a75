# Python stored a polars `Object` column as addresses

**Found by** an independent tester (a model), on the clients.

**How it showed.** After `write(frame.to_arrow())`, a BLOB column had eight meaningless bytes for each value.

**Cause.** polars 1.44 exports objects as their addresses, in a `fixed_size_binary[8]` without metadata.

**Fix.** Such a column is refused if the process has imported polars and every value is an aligned address.

**What failed or was guessed wrong.** Refusing the whole type would stop eight-byte IDs, such as those of spans. Following an address could crash the process.

**Cost.** Real bytes of just that form must be cast to `binary`. Addresses that come from a file, in a process without polars, still pass.

**Test.** `test_the_addresses_of_polars_objects_are_not_stored`.
