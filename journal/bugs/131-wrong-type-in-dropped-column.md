# A wrong type in a dropped column stopped sealing for good

**Found by** two independent testers (models), on the log and on the lake.

**How it showed.** A batch built for another table had TEXT under the field ID of a dropped DOUBLE column. It was acknowledged, every seal then failed,
and no row of the table became durable on that node again.

**Cause.** `BatchCheck` admitted any field ID that had ever been given out, but checked only the present columns. The seal keeps dropped columns,
for older cuts, and threw.

**Fix.** A dropped column is checked, type and values, as the last schema that had it defined it. For logs that already hold such a batch, the
seal writes NULL in that column of that batch. It was written after the drop, so no cut has both its rows and the column. Bounds on text
no longer run off the start of bytes that are not UTF-8, which earlier releases may have sealed.

**Cost.** A seal checks the values of dropped columns again.

**Tests.** `BatchCheckTest.aDroppedColumnIsCheckedAsItLastWas` and
`TableFilesTest.whatAnEarlierReleaseLoggedInADroppedColumnIsSealedAsNullUnlessItIsValid`.
