# A merge over years of days ended every node that was given it

**Found by** an independent tester (a model), on the lake.

**How it showed.** Seven years of daily rows were loaded meter by meter into a table of 500 columns, and the nodes died one after another. With 1% of wild
clocks, a narrow table got 27,000 files.

**Cause.** A merge kept a file open for each day, with the footer of each chunk on the heap: days x columns x slices.

**Fix.** A merge first counts the rows of each day. It keeps only as many files open as its memory allows. With more days, a pass writes a temporary
file for each range of days, and each of those is split in turn. Beyond 1,024 days, only a day with at least a 1,024th of the rows gets a
file, and the others share one unsplit file. Misra and Gries's count finds those days in bounded memory.

That file is settled once it is large, if it spans over 1,024 days. Without this rule it would be split again for ever. Peeling off a few
days in each merge was considered and dropped, since it rewrites the rest once for each peel.

**Cost.** A wide merge over many days rewrites its rows a few times on the local disk. History that is loaded so that each merge spans over 1,024 days
stays in unsplit files, which queries of a short time cannot skip and retention has to rewrite.

**Tests.** `LeastHeapTest` seals and merges seven shapes side by side in a process with 144 MiB of heap, and compares every value (`MANY_DAYS`, `WILD_CLOCKS`). `MergePolicyTest.filesThatNoMergeCanImproveAreSettled` covers the rule.
