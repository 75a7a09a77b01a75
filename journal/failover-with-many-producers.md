# With 10,000 producers, a failover is a storm of connections

**Problem.** Writes stalled under 1 s after a kill with 240 producers, and 1.6 s or more with 10,020.

**Getting a baseline took most of the effort.** One generator machine dropped a fifth of its packets at 46,000 writes a
second, which gave stalls of 10 to 40 s with no fault at all. Five generators and three nodes of 8 cores gave 0.1 to 0.3 s.
Twelve nodes of 2 cores could not carry the load, since their tunnels took over half a core each. On one shared machine the
disk could not.

**Where the time went**, on the three nodes. The controller had a killed leader down after 0.35 to 0.45 s, and a paused node
after 1.05 s. But the longest stalls were 1.3 to 4.2 s and 1.5 to 4.0 s, by generator.

The first guess was lost SYN packets, since the stalls were near 1, 2 and 4 s. The kernel's counters showed about 15 for each
generator, too few to explain a 99th percentile as high as the maximum. A trace of each slow producer showed instead that it
knew the new leader after 0.3 to 0.6 s, had connected 0.2 to 1 s later, and then waited 0.5 to 2 s for the answer to its
greeting. Netty accepts 16 connections in a turn of its loop, and that loop was serving 1,700 busy sockets.

| Change | Reason |
|---|---|
| Accept up to 1,024 connections in a turn | Above |
| A recovering leader holds writes for up to 1 s | Refused, they were sent again in full during the recovery, and then backed off for up to 160 ms after it |
| The client asks another node for the route every 40 ms, without waiting for the last | It could spend 0.3 s and more on the frozen one |
| Routes have versions | A node that had not heard yet sent producers back, and each of them reconnected twice more |

Standby connections to followers would avoid the storm altogether, at three times the sockets. They were not built.

The traced run had the second and third changes, but not the first, and was worse than the one before: after its second
fault it never caught up, with replication refusing writes and the nodes' tunnels near their limit. Whether the changes, other
new code or busier hosts caused that is not known. No run on separate machines that could carry the load had all four.

## Before and after

Both set-ups took 1.5M rows/s from 10,020 producers, and no write failed in either.

| Longest stall | Before: three nodes of 8 cores, five generators | With all four changes: one idle 32-core machine | Target |
|---|---|---|---|
| `kill -9` of the controller's leader | 4.2 s, the worse of two kills | 1.9 and 2.2 s in two runs | 1 s |
| Pause | 4.0 s, the worse of two, one of that leader | 2.8 to 2.9 s in three runs | 2 s |

The set-ups differ, so the gap is no measure of the changes. Both targets are still missed. In the 5 s around a kill on
the one machine, the p99 of acknowledgments was 1.1 s. A third kill there fell in the warm-up, and was not measured.
[The runs](runs-separate-machines.md#faults) have the commands.

## Planned moves

Leaders that went back to a returned node stalled writes for up to 1.7 s on those three nodes. A cold process got 128
partitions in its first second, the busiest table's first. Now its leaderships and replicas grow by half in each round, from two.

With that rule for leaderships alone, growing from 12 to 24 one-core nodes stalled for 2.9 s, against 4.0 s before. Most
of the traced stalls were on partitions whose leader stayed. The likely cause is that a recovery waited up to 2 s for every live
replica, also a cold one that was busy catching up. It now goes on once the last leader and a quorum have answered. A first
version of that made quick moves wait 331 ms for the lease of the leader before last, which a scripted test caught. The rule
for replicas and this one were not measured apart from other changes.

With 240 producers on three separate nodes, a return once stalled writes for 6.0 s after a pause and 1.5 s after a kill, while
a follower that was far behind could still get leaderships. With that ruled out and all the changes above, the worst of ten returns
stalled them for 0.41 s.

## The port took one connection in a turn

The first change in the table above never worked. That came out when every step of a failover was time-stamped, with full `halyard` on
one 32-core machine: milliseconds after the fault, in one run each.

| For 3,355 producers | Kill | Pause |
|---|---|---|
| The client has the new route | 219 | 1,132 |
| The new leaders serve | 585 | 1,474 |
| 99% have connected | 470 | 1,800 |
| The nodes have greeted half, and all | 1,052 and **2,114** | 1,889 and **3,038** |
| The last first acknowledgment | 2,120 | 3,140 |

The greetings came at a steady thousand a second on each node, and a busy network thread is paced to a thousand turns a second. On epoll,
Netty goes on accepting only while it guesses that more is waiting, and that guess was no every time. `AcceptTest` counted 1 of 100 waiting
connections in the first turn, and counts 100 with the guess turned off. **The stall has not been measured again since.** The table suggests about 0.7 s for a kill and
1.9 s for a pause, if the nodes can greet that fast.

Before that trace I blamed the client. A tenth of the load on four shared cores had shown its thread taking a second to move 300 producers, but
that thread had a fifth of a core, and 300 connections are too few to show the port's limit. Three changes came from that and from reading the code:

| Change | Effect by itself |
|---|---|
| Producers wait for the router while their leader is unreachable, and their failures carry no stack trace | Failed calls fell from 4,543 to 1,959 at a kill, and from 15,795 to 4,208 at a kill of the controller's leader |
| Writes that wait for a recovery do not count in the write window | Not measured. Three batches of `bulk` fill a one-core node's smallest window, and then held up all its partitions |
| Records that a quorum already has get a smaller window of their own | In a simulated slow line, a write that needed a follower which was catching up timed out after 700 ms, and now takes under 200 |

Together they did nothing for the longest stall: 2.1 s at either kill both before and after, and 3.1 and 3.3 s at a pause. The last two are my explanation of the 4.2 s while a cluster grows,
whose stalls were on partitions that kept their leader. That was not run again, and nor was the loss of a zone.

Sending a moved producer's first batch over a connection that its process shares would hide the storm, but only for producers in one process. It was not built, since
`halyard`'s stand for separate devices.
