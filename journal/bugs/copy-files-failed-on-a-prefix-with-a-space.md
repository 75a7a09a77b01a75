# `deploy/copy-files` failed on a prefix with a space

**Found by** an independent tester (a model), on the operator's tools, as a lead.

**How it showed.** With a space in `store.prefix`, the script copied nothing.

**Cause.** It gave each file's location to `curl` as a URL, unescaped, and with the quotes of CSV.

**Fix.** Its query escapes the location.

**Cost.** None.

**Test.** `test_copy_files_takes_a_prefix_of_any_characters`.
