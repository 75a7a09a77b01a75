# `load` took a gzip file that was cut off for whole

## Found by

An independent tester (a model), on the clients, as a lead.

## How it showed

A file of several members that ended inside a member's header loaded without an error, and without the rest of its rows.

## Cause

The JDK's `GZIPInputStream` takes anything after a member that is not a whole header for trailing garbage.

## Fix

Commons Compress reads the file, and fails there.

## Cost

A file with other bytes after its last member is refused. A cut exactly at a member's end cannot be seen by anyone.

## Test

`WholeFilesTest.aGzipFileThatIsCutOffBetweenItsMembersIsRefused`.
