# The write-ahead log is the hot tier

## Problem

Every node holds every replica's recent rows: 70 MB/s in steady `halyard`, 180 MB/s in a burst, and for 20 minutes in a store
outage. They must be queryable and sealable within 4 GiB, and a follower must be able to take over at once.

## Options

Only the last was built; the others were reasoned about.

- **A separate hot tier in memory, with spill files.** A second copy of each row, a second format, a spill policy, and followers
  either pay for it too or rebuild it during a failover.
- **A file for each partition.** An earlier experiment took 78 ms to sync 2,000 files, against 3.4 ms for the same bytes in one.
- **Read the shared log in place (chosen).** Records keep the client's column layout, so a query gets views of mapped pages. The page
  cache does the spilling. A follower's only extra cost is 20 bytes of index for each record.

At 46,000 batches a second the index grows by about 1 MB/s, so in a long backlog [its pages go to the log too](backlog-beyond-memory.md).

## Decisions inside it

- **Write with `pwrite`, read through a map.** Writing through the map takes a fault for each page after each sync, and turns a full
  disk into a signal. Reasoned, not measured.
- **`posix_fallocate` for new files.** It does not speed up fsync, but it makes a full disk show up when a file is made, before any
  record is sequenced. Writing zeros does that too, and doubles the disk traffic exactly while an outage makes the log grow.
- **Snapshots are entries in the log, not a checkpoint file.** Order in the log is then the only atomicity needed, and snapshots can be
  written a few at a time. Replay copes with records that come before their partition's first snapshot because every record names the
  position before it.
- **One ledger, at the commit point.** The first sketch had three copies of producer state: at the durable mark for snapshots, at the commit,
  and at the end. Deltas for sealing can be computed from record headers alone, and a snapshot may be ahead of the records that it comes
  with, if a replica that is still being filled in counts as having no log. The leader copies only the producers that write.
- **A straggler is moved whole.** Moving only the records in the oldest segment leaves locations out of order, and both trimming and "how far
  is this synced" search them by bisection. A group of moved records takes effect with the snapshot after it, so a crash midway changes nothing.
- **Damage makes an old disk.** Replay stops at the first bad checksum and keeps the prefix. No restarted replica is trusted anyway, so telling
  a torn tail from corruption would buy nothing.

## Wrong guesses

- *Snapshots are enough to remember the durable mark.* In simulation seed 7111 a node restarted with a backlog of 4.5 times its budget, most
  of it durable long ago. With the store down and every replica restarted, nothing would have corrected that, and it would have refused
  writes. The mark now gets a 28-byte entry when it rises.
- *Stopping is enough after a failed fsync.* The next process reads the same page cache, where the pages are now clean, and acknowledges them
  as synced. Found by rereading the code; once the simulated disk behaved like Linux, leaving the fix out lost a row at seed 184. The log now
  overwrites the first unsynced entry's header before it stops.
- *Checking at seal time is enough.* A query could read a page that the disk had damaged before any seal did. Every pin now verifies its records. Skipping
  recently written segments would be cheaper, but a process cannot tell which pages the kernel has dropped and read again. The cost was not measured.
