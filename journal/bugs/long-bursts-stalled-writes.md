# Every long burst stalled writes

**Found by** a developer (a model), in the release's runs. **It is the host's disk**, so the product did not change.

**How it showed.** With three nodes and the stand-in store on one virtual disk, acknowledgments stood still for about a second, a few times in each run of 4M rows a second.

**Method.** `bench/measure halyard-burst:100 --warmup 15 --progress --set node.real_time=false`, on an idle machine with 32 cores. Beside it, `bench/disk-probe` syncs one page fifty times a second, and times its own pauses. The runs alternated, and every answer was right.

| On the disk | MB/s | Longest stall of acks, ms | Write-to-answer p99, ms | Probe's longest sync, ms |
|---|---|---|---|---|
| Logs, caches and store | About 850 | 972; 1,185; 1,383 | 970; 2,103; 2,009 | 310; 294; 372 |
| Logs | About 600 | 304; 220 | 76; 65 | 50; 72 |
| Nothing | 0 | 100 | 49 | 13 |

The probe never woke over 11 ms late, so the machine did not stop. In each stall the disk took only 530 to 700 MB/s, and a write took 16 to 30 ms in place of 0.4.

That did not yet tell our way of writing from the host's. So six plain threads wrote 855 MB/s for 115 s without Tidewater, syncing every 2 MiB. Three overwrote rings of 1.5 GB at 200 MB/s each, and three made files of 32 MiB and later deleted every second one.
In all three runs the disk fell to 500 to 650 MB/s for stretches of up to 20 s. The rings' writers fell behind by 14.4, 5.2 and 9.9 s. Between those stretches the disk took up to 1,900 MB/s.

**Guesses.** The time spent on discards rises in each stall, so we suspected our deletions. They may only queue like the writes; the bare writers deleted too, so that is not ruled out.
A log that must grow can also make a file on its own thread once its spares have run out. That can lengthen a stall but not start one. A change for it was written and left out, since no run showed a gain.

**What only many machines could confirm.** A node with its own disk writes about 200 MB/s in this burst, well below what this disk always took.
