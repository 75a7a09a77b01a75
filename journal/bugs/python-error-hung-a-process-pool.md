# A Python error hung a pool of processes

**Found by** an independent tester (a model), on the clients.

**How it showed.** One job of a `multiprocessing.Pool` had a bad row, and `map` never returned.

**Cause.** pickle rebuilds an exception from its `args`. `TidewaterError` has one and needs two, so the pool's result thread died.

**Fix.** A `__reduce__` that also keeps what was set later, such as `rows_written`. `Ack`, `Result` and `KafkaToken` already passed.

**Test.** `test_errors_and_results_can_pass_between_processes`.
