# A log that had filled its disk did not drain after a restart

**Found by** an independent tester (a model), on backlogs and full disks.

**How it showed.** In an outage all replicas' logs grew until writes got `disk_full`. After a restart the partition had no leader, even with the store back and 27 MiB free on each disk. No error named the disk.

**Cause.** The room "kept for recovery" was the rest of the open segment, and a new run never appends to that. A new segment needed two segments of free space. So no start record could be written, and only a leader seals.

| Option | Verdict |
|---|---|
| One more spare segment | Each restart uses one up, and logs that are already full have none |
| Append to the last run's segment | What follows its end may be torn, or valid entries that were given up |
| **Cut that file at its end, and go on in small files** | Chosen. A restart then costs no room, however often it comes |

Start records, snapshots, notes of durability and moved producer pages may take the room that is kept for sealing. Rows may not. A full disk is also trimmed without the allowance of a segment, which by reading could keep a log of two segments full for good. `system.failures` and `NOT_LEADER` now name the full disk.

**Cost.** None in speed or format: segments could always have any size.

**Test.** `FullDiskSimulationTest`. The simulation's full disks used to get their room back by themselves, so it could not find this. Now a disk can have a fixed size.
