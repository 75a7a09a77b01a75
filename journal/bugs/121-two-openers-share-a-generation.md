# Two Java producers that opened together shared a generation

**Found by** an independent tester (a model), on the clients.

**How it showed.** With a node frozen, two clients opened one ID at about the same time. The earlier one wrote on, and the later one's first write failed.

**Cause.** Opening was two status calls: one to learn the generation and one to fence it. If another holder opened between them, the second fenced nothing, and the client took the other's generation for its own.

**Fix.** Opening repeats until the answer says that the caller's own call made the fence (see [120](120-settle-undoes-a-fence.md)). A round fails only if another opener's succeeds.

**Cost.** A new ID opens in one call instead of two. The producers of this release need nodes of this release, and say so.

**Test.** `ProducerTest.openingFencesAHolderThatOpensMeanwhile`.
