# One added node's host name stopped the controller for good

**Found by** an independent tester (a model), on the operator's tools.

**How it showed.** A node was added with `node.advertised_host` set to `db_d`, or to a URL. From then on DDL and `remove` got `UNAVAILABLE`, and after a restart no node served.

**Cause.** Nothing checked the name before it was registered. Dialling it threw into the controller, which started over from a state that still had the member.

**Fix.** A node with such a name does not start. An address that cannot be read fails its calls like any that is out of reach, so a cluster that already has one goes on.

**Cost.** None known. Taking underscores was rejected: Java's TLS verifies no such name.

**Tests.** `SettingsPageTest.aBadSettingStopsTheNodeBeforeItListens` and `StrangersTest.aNodeWhoseAddressIsNoneIsMerelyOutOfReach` fail without the fix.
