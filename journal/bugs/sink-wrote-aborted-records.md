# The sink wrote the records of aborted transactions

**Found by** a reviewer (a model) of the manual, which only advised `read_committed`.

**Cause.** Connect's consumer reads uncommitted records by default. A task can neither change that nor see the worker's settings.

**Fix.** A connector does not start until its own settings name the isolation level. `tidewater.worker.isolation.level` is for workers that allow no override, which would else be shut out.

**Cost.** Connectors without the setting fail after the upgrade, until it is added.

**Test.** `SinkConfigTest.aBadSettingIsRefusedBeforeAnythingStarts`.
