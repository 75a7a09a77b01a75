# `load` refused a Parquet file with a NaN in `DataFrame.attrs`

**Found by** an independent tester (a model), on the clients and SQL answers.

**How it showed.** The load stopped with a JSON parser's error.

**Cause.** [The fix for pandas' index](load-dropped-a-pandas-index.md) read its metadata as strict JSON, and Python writes `NaN` bare.

**Fix.** The reader allows such numbers.

**Cost.** None.

**Test.** `FaithfulLoadTest.aFramesAttributesMayHaveNumbersThatJsonLacks`.
