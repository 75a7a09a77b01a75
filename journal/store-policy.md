# One policy for the object store

## The problem

The store is slow at its 99th percentile, throttles, loses replies and goes away for minutes. Commits and queries must
not queue behind compaction, a query that needs a dead store must say so quickly, and a backlog must drain without a
stampede. The SDK's own retries are unsafe here: a repeated conditional PUT gets 412 from its own first attempt.

## What was chosen

The SDK makes single attempts, and one class above it owns deadlines, backoff, the request window and hedging. Each
attempt runs on a virtual thread, because interrupting one closes its socket. That one mechanism ends a hedge's loser,
a timed-out attempt and a cancelled query.

| Option | Outcome |
|---|---|
| The SDK's Netty client | Not tried: it is built on another Netty line than the node's |
| `HttpURLConnection` | Not tried: it repeats some requests by itself, and its pool is set by JVM-wide properties |
| Apache 5, the SDK's default | Chosen. The client and cache start in 0.7 s, and the first GET returns at 1.0 s |
| Signed `aws-chunked` uploads | 2.3 to 5.0 CPU-s per GB after the first round; 46% of all allocation in a profile |
| One signature over the whole body | 2.6 to 2.8 CPU-s per GB after the first round, with no copy. Chosen for being steady: the best rounds are equal |

The figures are from a busy shared 32-core machine, with 24 MiB objects over loopback. The guess had been about 1 CPU-s
per GB. Over plain HTTP the SDK always signs a body with SHA-256, so that cost stays until the store has TLS.

**Hedging** gave less than expected. Against a store with a log-normal 50 ms median and 200 ms p99, with 4,000 requests
45 at a time:

| | p50 | p99 | p99.9 | Extra requests |
|---|---|---|---|---|
| Not hedged (deletes) | 58 ms | 209 ms | 358 ms | 0 |
| Reads, hedged at the 93rd percentile | 57 ms | 179 ms | 235 ms | 7% |

That tail is too thin for a second copy to win by much. Hedging stays because it also answers for a connection that hangs.

**Known down** has to tell an outage from throttling and from slowness. These cases were reasoned about, and shaped the rule:

- A count of failures alone trips on a burst of parallel requests, so the failures must also last a second.
- A window that halves on every 503 collapses when a fixed share of requests is throttled whatever the load. So it has a floor of 8.
- Probes with a short timeout would call a store with 6 s of latency dead for ever, and hold back all writes. So a slow
  probe keeps running, and its late answer counts.
- A read that fails on the flag alone fails just after the store returns. So it waits for one more probe.

With dropped connections, the first read failed after 2.1 s, and the flag cleared 133 ms after the store came back.
