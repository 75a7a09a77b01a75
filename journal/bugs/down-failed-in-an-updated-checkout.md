# `down` failed in a checkout that had just been updated

**Found by** an independent tester (a model), on the fix for [a release that was copied over the old one](release-copied-over-the-old-one.md), which caused it.

**How it showed.** A checkout of 0.3.0 ran `up`, was updated, and ran `down`. The launcher ended for want of `lib/jars`.

**Cause.** `down` builds nothing while an earlier build exists, so that broken sources cannot keep a cluster running. That build had no list of jars.

**Fix.** A build without the list counts as none.

**Cost.** That one `down` waits for a build.

**Test.** `test_deploy.py`.
