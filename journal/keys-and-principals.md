# Keys, principals and strangers

The first version had one admin key, sent in the clear. These are the choices behind revocable keys and TLS. The rejected
options were reasoned about and not built.

## Rights go by table ID

Rights by name are simpler, and can name a table that does not exist yet. They fail on a swap: rename `payroll` to `open_data`,
and every reader of `open_data` reads the payroll. Rewriting the keys at each rename would need one atomic change of a table and
many credentials. So a right holds the table's ID, as in PostgreSQL. The price is that only an admin of all tables can create one,
and that dropping and recreating a table ends its rights.

The same swap had a second way in, which the first design missed: `system.queries` checked the *names* that a past statement had
used, and an INSERT's text holds its values. It now checks IDs. `KeysTest` does the swap and looks in both places.

## Producers belong to a principal

One key must not fence another's producers, and a rotation must not lose deduplication.

| Option | Why not |
|---|---|
| Prefix with the key's ID | A rotation restarts every sequence, so an uncertain write is written twice |
| The first key to use an ID owns it | It needs an owner in the log, in snapshots and in the catalog, and anyone can squat on an ID |
| Hash the prefixed name | Clients route by the hash, so each would have to learn its principal |

The log remembers `principal NUL id`, and the partition comes from `id` alone. No stored format or client changed, and a
cluster without keys stores the names that it did before. IDs can no longer hold a NUL, or the admin key could spell anyone's.

## Two hashes

PostgreSQL's SCRAM needs a verifier made with 4,096 rounds of PBKDF2. Checking that at each HTTP request would run those rounds on a
network thread for any stranger who asks. Keys have 256 random bits, so stretching adds nothing: a plain SHA-256 is kept beside the
verifier for keys that are sent whole. For the same reason the salt is one constant. A salt drawn for each cluster would need two
nodes that make their first keys at once to agree on it, and one derived from `cluster.secret` would end every key when that changes.

## Strangers cannot lock nodes out

Nodes and clients share the native port. A cap at `accept` would let idle clients keep a restarted node from rejoining, since nobody
knows who is calling until the greeting. So the cap counts at the greeting and only for clients, and connections before that have a
deadline and a bound at which the *oldest* is dropped.

## What the tests found

- Fuzzing frames under a right checksum found that a Smile `null` decoded to a null request and reached the handler. Flipping bits
  could not find this, since the checksum stops every such frame first.
- A client with the wrong authority said only "Cannot reach", and retried until its timeout. The reason was read in Netty's
  `exceptionCaught`, which runs after the channel has closed and the calls have failed. It is now read from the handshake's future.
