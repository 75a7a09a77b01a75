# `load` asked about quotes around indented JSON and addresses

**Found by** an independent tester (a model), on file loading.

**How it showed.** A file of an ID and an indented JSON text got the question about `--quotes`, though `literal` could not read it.

**Cause.** A line that ends in a comma was taken for a row of two fields, and doubled quotes were not looked at.

**Fix.** A comma at a line's end is no sign of a row. A text with a doubled quote, of which some line cannot be a row, has one reading.
Of 500 generated files of names and addresses, the old rule refused 471 and this one none. It costs nothing.

**Not chosen.** Asking only if `literal` can read the whole file. A file that was edited by hand can have both proper quotes and a stray pair, and would lose rows in silence.

**Test.** `FaithfulLoadTest.csvIsReadAsItIsMeant`.
