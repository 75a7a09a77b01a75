# Wrong settings exited 1, after `up` had started its processes

**Found by** an independent tester (a model), on the operator's tools.

**How it showed.** `up --set node.memory=100MiB` started the store and the nodes, kept the setting, and exited 1. `node --config` with a missing file exited 1 too.

**Cause.** `up` parsed each setting, but only a node checked them together.

**Fix.** `up` makes a node's checks of memory, security and the store's settings before it saves or starts anything. An unreadable file of settings is a wrong argument.

**Cost.** None.

**Test.** `ArgumentsTest`.
