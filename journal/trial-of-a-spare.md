# A spare is tried before it leads

**Problem.** One spare [led 20 partitions 1.5 s after it took its place](steady-ring.md), and lookups took up to 3.2 s. Its code for leading was cold, although it had warmed up three minutes before: its compilers took 0.4 to 0.8 of a core for 12 s.
It was also copying replicas and sealing their backlog. Newcomers already grew in steps, but the records show two ways around those:

- A robbed neighbour gives up all its leaderships at once, and the spare led least, so it got half. A failover chooses the same way.
- A large cluster's least step is a third of a share, and the first partition that fits may be a whole share.

| Option | Verdict |
|---|---|
| Start with two partitions and grow by half, as a small cluster does | Reasoned. That takes eight rounds, and every read waits for each |
| Never give a spare leaderships while its neighbours have room | Reasoned. It would stay cold until a failover gave it all at once |
| A longer warm-up | Reasoned. The spare had finished one |
| **Follow for 5 s, lead the lightest partition of each table for 10 s, and then take the usual steps** | Built. It costs one more round. One partition brings every pull, seal and step of its table, so their code is compiled while the node has little else to do |

The times are from the records of five spares: they copied for 2 to 4 s, and their compilers were busy for 4 to 12. There is no trial while any log node is short of room, since the ring then needs its newcomers at once, nor with 24 query nodes or fewer.

In `PlacingByWeightTest` a spare led 64 partitions 4 s after it joined. It now leads none then, and at most two after 14 s, also if its neighbour is robbed or killed meanwhile.
The model has no compiler, so it shows only the order. [The release's runs](runs-release-clusters.md) have what happened on machines.

The price: a robbed or failed neighbour's other follower takes all of its leaderships, and a node that returns has its share 15 s later.
