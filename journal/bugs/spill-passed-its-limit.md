# One sort could fill the log's disk

**Problem.** A sort of 60 million rows wrote far past `query.spill_bytes`. DuckDB accepts `max_temp_directory_size` as an option at opening and then
ignores it. The only tests of the setting were of our own spools, which have the other half of it.

**Fix.** `SET GLOBAL` after opening. Polling the folder's size and cancelling statements was the other option, but a sort writes about 1 GB/s.

**Lesson.** That DuckDB took a setting shows nothing. `EngineLimitsTest` looks at what it does under each one.
