# One kept key stopped all purges, a throttled pointer was hammered, and purged rows stayed in caches

Testers (models) showed these on 0.4.0 with a mock of S3. None lost a row.

## A key that the store keeps

DeleteObjects answers for each key inside a 200. Any such error failed the whole attempt as "broken", so it was retried for 30 s, and the
exception then left the janitor's loop. Tables after the failing one in a `HashMap` were never visited. Garbage collection and the sweeper of views had the same loop.

`ObjectStore.delete` now returns the refused keys with their reasons, callers go on and report at the end, and each dropped table has a failure of its own.
Throwing after trying all keys was the other option. Each caller would have had to catch it to go on, which is the mistake that was made here.
Errors that pass (`SlowDown`, `InternalError`) still retry the request. With one key held, five other tables went from never to under 15 s.

## The pointer

A conditional PUT is sent once, so the policy's backoff never applied to it. Five callers had loops of their own, with pauses of 0, 20 or 50 ms, and
`putIf` turned the store's reason into "unknown".

| Option | Verdict |
|---|---|
| Let the policy repeat it after a 503 | Safe, but the look for new objects and the voters' approval, which precede each PUT, would be up to 16 s old |
| A growing pause in each caller | Five copies, and each starts again at its next call |
| Fail at the first error | A store that throttles 30% of requests would waste a commit's uploads each time |
| Count errors by key in the client, pause there, and fail with the reason at a refusal or the seventh error | Chosen |

Silence does not count, since the PUT has probably landed and the caller should read back at once.

## Caches

A copy was named by a hash of its key, so after a restart nothing could tell whose it was. The name is now the key, and every 20 s a node drops the copies whose
table the controller no longer lists. A message at the purge was the other option; it misses a node that is down and a query that is still fetching.
Copies with the old names belong to no table, so the first sweep after the upgrade drops them, with whatever earlier purges left.
Freed log segments still hold purged rows until they are used again.

## The SDK's switches

`AWS_USE_FIPS_ENDPOINT` and `AWS_USE_DUALSTACK_ENDPOINT` make the SDK refuse an endpoint that is given outright. Both are now set to false, for S3 and STS.
