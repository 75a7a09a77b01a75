# A release that was copied over the old one ran a mixture of both

**Found by** an independent tester (a model), on the operator's tools.

**How it showed.** After `cp -R` of the new folder onto 0.3.0's, every node ended with `NoSuchMethodError`.

**Cause.** Jars have their version in their names, so the old ones stayed, and the launcher took every jar in `lib/` in the directory's order.

**Fix.** The build lists its jars in `lib/jars`, and the launcher takes only those. They go into `CLASSPATH`, which keeps the command line short. Refusing a folder with two releases was simpler, but the manual's step would have failed.

**Cost.** None. The old jars stay on the disk.

**Test.** `test_deploy.py`.
