# Interfaces that cost no more than the read

## The problem

A mirror answers a lookup in a few microseconds. The interfaces around it were built when a read took a millisecond:

- Native queries travelled in Smile, with each token turned into base64 and back. Every answer carried its cut, of up to 2,000
  positions, and the client decoded it. Each call set and cancelled three timers, and one thread carried all of a client's queries.
- An HTTP read crossed four threads: the event loop, a virtual thread, a worker and the mirror's.
- A PostgreSQL statement was lexed four times. Its settings were parsed again for each execution, and a login with a key searched all
  keys several times. A parameter with a time zone had the statement described by DuckDB each time that it was parsed.

This list came from reading the code, not from a profile of it.

## The floor

The Java client puts many reads into one packet, so its system calls vanish as the load grows. An HTTP or PostgreSQL connection has one
read in flight, so each read needs its own receive and send. In a profile of one node on a shared, overloaded machine, the kernel had
37% of the HTTP thread's samples and 51% of the PostgreSQL threads', and the send alone about a quarter and a sixth. On loopback the
sender also pays for the other end's receiving.

## What was chosen

**A cut crosses a connection once.** Answers of one round share a `Token`, which keeps its bytes and its text once they are made, and
reads its positions only when asked. The page's codec remembers the last cut and columns of its connection. Caching the bytes alone
would have been simpler, but 10 kB for each of 100,000 answers a second is a gigabyte. The price is that the client must show the
codec even the answers that nobody waits for, and that the node starts afresh when it fails to send one.

**One alarm for a connection**, set for its earliest deadline and never cancelled by an answer.

**A read leaves a node that is silent, not one that is slow.** Sending every late read again would double each heavy scan, just when
the cluster is busy. So when a connection has been quiet for the median time of a read, at least 4 ms, the client asks for a sign of
life, which the node's event loop gives at once. If that takes twice as long again, the waiting reads go to another node too. A read
that has run for long waits a quarter of its age, so a collector's pause does not restart a scan. This does not help when the node
lives and its mirror's thread stalls. The Python client does the same with `/health`, at one second.

**A client uses four nodes, and one more for each 20 reads a second or each read in flight.** Going round all nodes would open 300
connections for a dashboard. These numbers are reasoned, not tuned.

**HTTP begins and ends on the event loop** if the body and the rows are small. **PostgreSQL has a thread for each connection**, now a virtual one, and
remembers its latest queries' rewritten text and types. Rewriting that port for event loops was not tried: every statement but a short
read blocks, as do COPY and a slow reader.

## Measured

Only profiles, of one of three nodes on a shared machine, while the compiler was still at work. With `bench-reads`, 30 producers and 192
readers, the interface's threads took about 18 µs for a native lookup, 41 µs over HTTP and 89 µs over PostgreSQL with its token, and the
mirror's thread 25 to 29 µs more. No change was measured by itself.

So HTTP costs about 1.5 times as much as the Java client there, and PostgreSQL well over twice.

## Against a client that shares no packet

The Java client's 19 µs come from tens of reads in each packet, which one connection for each reader cannot have. So `native_apart` gives every reader its own client. These are single runs
of `bench-reads --producers 60 --readers 384 --warmup 14 --seconds 4`, in turn on one cluster of three nodes on six cores of an idle machine. The last had a cluster of its own, and 17 s to warm up.

| Way | Reads a second | CPU for one, µs | Against `native` | Against `native_apart` |
|---|---|---|---|---|
| `native` | 102,000 | 19 | | |
| `native_apart` | 36,000 | 79 | 4.0 | |
| HTTP | 42,000 | 74 | 3.8 | 0.9 |
| PostgreSQL on platform threads | 45,000 | 81 | 4.2 | 1.0 |
| **PostgreSQL on virtual threads** | 82,000 | 55 | 2.8 | 0.7 |

So the packets are the cost, and the target of 1.5 against `native` is missed by all three. A profile of HTTP agreed: sending, receiving and waking took two fifths of its thread, parsing JSON a twentieth,
and nothing else stood out, so it was left as it was. A platform thread for PostgreSQL also slept twice for each read. Virtual threads do that without the kernel. Their stacks are small and nothing preempts them,
so planning moved to the workers, and a connection yields after each 64 KiB.
