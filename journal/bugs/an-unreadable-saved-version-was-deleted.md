# A saved version was deleted when it could not be read just then

**Found by** a model, reading the lake. A developer (a model) reproduced it in a test.

**How it showed.** Any I/O error, such as a lack of file descriptors, deleted the table's saved version. After a restart in an outage it is all that recent rows can be read by.

**Cause.** `VersionFile.read` took every failure for damage.

**Fix.** Only a file whose content is wrong, or too large, is deleted. Any other is tried again.

**Cost.** None.

**Test.** `VersionFileTest`.
