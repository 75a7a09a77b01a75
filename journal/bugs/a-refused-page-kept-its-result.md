# A native result stayed for 60 s after its next page was refused

**Found by** a developer (a model), by reading. Another repeated it in a test.

**How it showed.** A key was revoked while its client read a long result. The client got its error, but the query kept its place and its memory for another minute. A node with too many statements did the same.

**Cause.** Both refusals come before the cursor is looked up, and a client never asks twice for a page.

**Fix.** A refused request for a page drops its result.

**Cost.** None known. The result of a client whose host vanishes still stays for the 60 s, since nothing tells it from a slow reader.

**Test.** `KeysTest.aNativeResultEndsWhenItsNextPageIsRefused` fails without the fix.
