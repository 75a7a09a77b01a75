# An import numbers its rows from the footers

**Problem.** History in S3 could come in only through the logs.
