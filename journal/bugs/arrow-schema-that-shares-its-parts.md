# An Arrow body of 3 KB ended a node

**Found by** a developer (a model), reading the decoders.

**How it showed.** A write whose schema had 30 nested structs, each naming the same bytes as both its children, ended its node with `OutOfMemoryError`.

**Cause.** Arrow makes objects for every field that it reaches, and only the header's length was checked.

**Fix.** A header is weighed before Arrow decodes it, and the weight counts in the request's memory. A schema that would take over 32 MiB is refused. One of 1,000 columns takes about 1 MiB.

**Cost.** One more pass over a schema.

**Test.** `RowFormatTest.anArrowSchemaThatSharesItsPartsIsRefusedBeforeItHasExpanded`.
