# Who counts footers, filters, directories and pages

A cache's limit does not bound what its readers hold. They keep what it has dropped, and those that miss it each parse a copy. So each reader counts for itself.
A *step* is a 32nd of `node.memory`, which is 18 MiB on a node of 576 MiB.

| Reader | What it makes | What counts it | Without room |
|---|---|---|---|
| Every reader of a filter of keys | 2 KiB of the filter at a time, and 4 bytes of checksum for each 2 KiB | The footer's weight | |
| `OpenFiles`, parsing | 12 times the footer's bytes | `FooterMemory.toParse`, beforehand: a quarter of a step for the node. A larger footer is parsed alone, and borrows the rest from the overdraft | It waits up to 30 s, and is refused |
| `OpenFiles`, holding, for `TaskRun`, `EngineFiles`, `LocalFiles` and `LocalTables` | Footers with their page indexes | `FooterMemory.Holding`: a quarter of a step for a task, and spare memory up to a step for all. One footer or 128 KiB may come from the overdraft | Half as many files at a time, down to one, and then a refusal |
| `TaskRun` and `LocalFiles`, decoding | Pages and rows | `TaskMemory`, and the pool, as before | It waits, and is refused |
| `EngineFiles` and `LocalFiles`, verifying | 64 KiB of a chunk at a time, where it was the whole chunk | Nothing. A thread does not wait while it has the buffer, so there is about one for each core | |
| `KeyDirectories` | 64 KiB for each request under way. Of a block it keeps only the wanted entries | Spare memory, beforehand: half of what is left of a step | It uses what is cached, and leaves the rest to the files' filters |
| `MergeInputs` | Footers of up to 32,768 chunks | Lent by the pool once each is parsed. One that takes over 32 MiB to parse must first find the heap free | The merge is halved |
| An ERASE's look at filters (`TableFiles.probe`) | One footer at a time | Lent by the pool, beforehand | It never waits for room |
| `GroupKeys`, `DeleteFiles`, and the bounds of a sort's output | One footer for each table or merge that is at work | Not counted apart from that work | |

The caches of footers, heads and blocks have soft references and limits, as before.

## Why

- **The filter stays in the file.** A key needs one word of its 256 KiB. With the filters only counted, a small node's cache would hold 36 footers, and each lookup would parse all the others again.
- **A task halves its files, and does not wait.** It learns a footer's size only by reading it. Tasks that waited while they held some would block one another, and a stalled reader would block them all.
- **A footer that tasks share is counted by each.** That overstates the heap under load, and needs no count of references.
