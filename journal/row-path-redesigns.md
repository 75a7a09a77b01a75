# What the row path's redesigns gained together

**Problem.** [Blocks](block-log.md), [sealing once](seal-once.md) and [decoding once](decode-once.md) were to halve the burst's CPU. Each was cut back after it was measured:
the single loop was removed, large seals are off by default, and shared chunks were not built. This entry times what stayed.

**Method.** 0.4.0 and f3c273d6 took turns, three runs each, on a 32-core machine that ran nothing else. Later merges are not counted. No answer was wrong.

```sh
bench/measure halyard:20,halyard-burst:60 --warmup 25 --set node.real_time=false
bench/measure tiny.json --rate 0 --no-reads --warmup 16 --seconds 8 --set node.real_time=false   # small, with 3 rows in a batch
```

| | 0.4.0 | f3c273d6 |
|---|---|---|
| Seconds that the machine's CPUs waited for their host | 5; 249; 9 | 103; 32; 2 |
| `halyard`, thousand rows for each CPU-second | 226; 208; 211 | 248; 220; 239 |
| Its write-to-answer p99, ms | 31; 30; 32 | 25; 29; 25 |
| Its `billing_totals` p50, ms | 46; 67; 40 | 118; 152; 83 |
| Burst, thousand rows for each CPU-second | 387; 377; 381 | 420; 429; 470 |
| Its ack p99, ms | 44; 72; 214 | 630; 110; 131 |
| Its write-to-answer p99, ms (limit 100) | 73; 123; 278 | 810; 151; 183 |
| Its durable ack p99, ms | 1,284; 1,438; 1,481 | 2,335; 1,202; 1,250 |
| Its `billing_totals` p50, ms | 175; 123; 174 | 292; 399; 369 |
| The largest node's peak, MiB | 3,346; 3,259; 3,263 | 3,735; 3,527; 3,497 |
| Three rows in a batch, thousand rows a second at the peak | 394; 404; 374 | 343; 350; 396 |
| The same, thousand rows for each CPU-second | 68; 72; 61 | 58; 57; 70 |

The burst gains 12% at the median, where the plan reckoned on nearly twice. It missed its write-to-answer limit in every run, also on the calm host.

Two things got worse, and neither cause is known. Billing's totals take twice as long, perhaps because large queries now [read files in place](split-by-key.md).
Tiny batches lost an eighth of their peak in two pairs of three, and gained in the calm one. That loss had been blamed on the producers' loop, which is gone, so the blame may have been wrong.
