# A controller's leader that falls behind

**Problem.** 1,000 nodes were all up after a minute, and [had not made a table](steady-ring.md) 68 s later. I expected a slow step in `CREATE TABLE`, and reading found none.

So it ran again: 997 cold nodes on 248 cores, and three voters on machines of one core. The voters started two minutes late, by a mistake in their settings. That made the worst case, in which all nodes ask at once.
The leader's host took a quarter of its core and the tunnels a third. **It declared healthy nodes down 1,376 times in 80 s**, up to 718 at once, and its changes came 5 to 10 s apart. No table could be made.

## Three loops

| Seen | Cause | Change |
|---|---|---|
| Waves of 100 to 570 verdicts, and 800 greetings a second at the leader | [Late answers earn up to 8 s](slow-or-dead.md), but a sync's call ended after 1 s. Its answer was thrown away and earned nothing. The sync was sent again, and its connection was tested and then closed | The call lasts as long as the verdict would wait, and at least three heartbeats |
| Each voter was asked for its store's address 1,000 times a second, and the first election took 65 s | A node that hears no leader asked twice a second, whatever the cluster's size | 200 such questions a second in the whole cluster (`QuestionPace`) |
| 25,000 relayed calls at the leader, and 5,260 sockets | Every silent link tried three random relays each second, on new connections | 16 searches a second on each node. Nodes also ask more seldom |

**The simulation had hidden the first.** It delivered every late answer, and had no timeout for calls. With one, the existing test of nodes that get slower had 125 needless changes.
A new test has a leader that needs two or three times its heartbeat to read all answers. It now declares nobody down, and makes a table of 2,000 partitions.

Only reasoned about: ignoring verdicts while many nodes are silent, which is also what a lost zone looks like; and slower registrations, which the leader forgets after 3 s.

## On machines

Both builds then ran once on another such cluster, the new one first, with the voters a minute late. Its hosts took only an eighth of the leader's core. The three changes were not run apart.

| | Before | After |
|---|---|---|
| Questions for the store's address, at each voter | 89,000 to 101,000 | 9,500 to 10,500 |
| From the voters' start to the first leader | 64 s | 42 s |
| Healthy nodes declared down in the first minute | 104 | 9 |
| The first `CREATE TABLE` | 12 s | 8 s |

**The old build did not collapse there**, so the end of the collapse is shown only in the simulation. The new one made `halyard`'s three tables, two views and index in 35 s, and answered 323 reads rightly.
Each statement takes 4 to 8 s, since it waits until every node has heard of it, and these had a quarter of a cold core each.

## Left

- In both builds the first leader lost its place within 11 s, as it opened 1,000 connections and sent the whole state. A voter of such a cluster should have two cores or more.
- A node that only the leader cannot reach hears news up to 5 s later among 1,000, and 1.5 s among 300. Nothing changes up to 100 nodes.
