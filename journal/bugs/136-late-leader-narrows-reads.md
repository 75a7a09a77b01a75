# A leader that heard of an `ALTER` late gave narrowed values

**Found by** an independent tester (a model), on histories of requests.

**How it showed.** With the controller's packets to one leader lost for a second, a lookup there with a write's token gave `123456790.0` for `123456789.125`.

**Cause.** Cuts, trips and mirrors all take a leader's schema to cover its rows. But a leader took a forwarded batch of any later version. An earlier fix had closed this only for followers.

**Fix.** The leader refuses such a batch as not written and without a hint, so the forwarding node tries again until the leader has heard. Holding the batch on the leader would have needed a budget of its own.

**Cost.** After an `ALTER`, forwarded writes to a partition wait until its leader has heard of it, or has been replaced.

**Test.** `WriteGatewayTest.aLeaderTakesNoRowsOfASchemaThatItHasNotHeardOf`.
