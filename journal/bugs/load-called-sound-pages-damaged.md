# `load` called sound Parquet files damaged

**Found by** an independent tester (a model), on file loading.

**How it showed.** Files with page checksums loaded one by one, but together got "a page of column id does not match its checksum".

**Cause.** The checksum was taken of the bytes that commons-io skips. It reads those into one static array, and files are checked side by side.

**Fix.** The check brings its own buffer. No other source skips that way. It costs nothing.

**Test.** `ParquetPagesTest`, which runs a second check inside each read of the first.
