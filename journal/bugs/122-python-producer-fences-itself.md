# A Python producer fenced itself

**Found by** an independent tester (a model), on the clients.

**How it showed.** The call that opened a producer was delayed, so the client repeated it. When the first arrived, the only holder got `FENCED`.

**Cause.** The call named no generation, so each copy fenced whatever was current. The Java client had avoided this, with a comment, and the Python client had not followed it.

**Fix.** Python opens as Java does: every call names a generation, so a late copy changes nothing.

**Cost.** A second call to open an ID that has been opened before.

**Test.** `test_holders.py`, in which the latest holder may never be fenced.
