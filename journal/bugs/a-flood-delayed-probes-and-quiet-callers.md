# A flood delayed probes and quiet callers

**Found by** a developer (a model), who saw a flooded node marked slow, and by a reviewer of the promises.

| Cause | Fix | Test |
|---|---|---|
| Peers' probes and cuts were answered on the thread of clients' sockets, behind the flood's refusals | Their lane has a thread of its own | `ConnectionTest` |
| Without keys, all HTTP and PostgreSQL callers were one. With a key, each HTTP request was a caller, so a flood had nearly all turns | A caller is a key, an address and a program's name | `CrowdedHttpTest`, without keys |
| A crowded HTTP thread refused whoever came last | It spares a caller with few requests in that turn | `CrowdedHttpTest` |

Turns by connection were only reasoned about. These ports carry one call at a time, so a flood has many connections, and would have as many turns.

**Cost.** One more thread. A node whose thread for clients alone is slow is no longer found slow. Programs with the same key, address and name still share a turn.
