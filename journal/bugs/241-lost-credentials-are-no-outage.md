# Without credentials a node gave `INTERNAL`, and did not act as in an outage

**Found by** an independent tester (a model), on the operator's tools.

**How it showed.** With a profile that could not be parsed, or a missing token file, requests got `INTERNAL` and `store_down` stayed 0.

**Cause.** The SDK's providers throw `IllegalArgumentException` and `UncheckedIOException`, which passed the store's policy and health monitor by.

**Fix.** Whatever a provider throws becomes the SDK's client exception, and so a failed attempt like any other.

**Cost.** None.

**Tests.** `StoreCredentialsTest.withoutAProfileTheStoreIsDownUntilOneIsRenamedIntoPlaceHoweverOld`.
