# A PURGE beside a large backlog filled the logs for good

**Found by** an independent tester (a model), on backlogs and full disks.

**How it showed.** With a slow store, 112 MiB of backlog and 90 MiB free, the PURGE of an empty table doubled every log. With the store well again and no backlog, writes were still refused.

**Cause.** A scrub moves all unsealed records out of the old files. It asked for room once, and then copied until not a byte was left. Freeing a segment takes a snapshot, for which there was no room either.

**Fix.** A move starts only if all of it fits beside two spare segments, and stops when the last spare is gone. Otherwise the scrub waits for the seal. Snapshots may [take the disk's last bytes](full-log-did-not-drain-after-a-restart.md), which also frees logs that an earlier build has filled.

**Cost.** On a disk that cannot hold its backlog twice, `erased` waits until the backlog is durable.

**Test.** `FullDiskSimulationTest`, whose faults include scrubs.
