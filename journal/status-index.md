# A status call finds an old batch in a hash index

**Problem.** A producer remembers its last 32 batches. For an older one, a status call read the partition's records from the base on, and
checksummed each. A node's searches shared 16 MiB a tick. With 150 MB in the log, 400 callers all timed out and began again: none was answered in 75 s.

The answer needs the batch's exact position, since its level must not fall and must rise when the batch becomes durable. A backlog may hold 337 million
records on a heap of 4 GiB, so an index may take well under a byte of heap for each.

| Option (only the last was built) | Why not |
|---|---|
| Positions for each producer, on the heap | Unbounded, and producers that write once cost more than their records |
| Sorted blocks of 4 bytes a record, on the heap | The longest backlog would fall to 17 million records |
| Keep every 256th sequence in a long backlog | Near the durable mark a durable batch would be called replicated |
| Blocks for each partition, stored in the log | A new format, so none at level 6. A replay cannot write them. Thousands of reads for one call |
| Hash tables for the node, with full ones in a scratch file | Chosen |

The index gives only candidates, and the record itself decides. So truncation, relocation and dropped partitions need no upkeep, and nothing stored changes.
Each bucket has a checksum, because a missed entry would call a batch durable.

**Costs, by arithmetic and not measured.** One table of at most 4 MiB of heap. A batch costs one hash and one store on each replica. About every 450,000 batches the log's
thread writes 4 MiB to the page cache. A lookup reads at most 4 KiB for each such table, and the record that it finds. A table that meets a full disk stays on the heap until it is trimmed.

**One answer became weaker.** Where release 0.4.0 merged generations and the batch has left the log, the search took a bound from the producer's next record. The call now says that the generation is unknown.
