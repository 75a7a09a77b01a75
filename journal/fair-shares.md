# Fair shares of a full backlog

## Problem

When the store is slow, head-ends replaying 2.5M rows a second must not starve sensors, notes or billing. Nobody declares priorities, and producers come
and go by the thousand.

## Options

Only the last was built.

- **A queue for each producer, served in turn.** Fair, but queued writes hold memory and time out. Refusing early is the promise.
- **Refuse those above the mean.** With 9,000 small collectors the mean is so low that gateways count as a flood, like head-ends 50 times heavier.
- **A token bucket for each producer.** It needs a rate, and the right one is the unknown drain rate divided among unknown users.
- **A limit on fill that rises as the user gets lighter (chosen).** The backlog settles at the level where just enough heavy users are refused, with no rate
  to set. It costs two numbers for each producer, and a logarithm only above 80%.

A user's weight fades with the bytes drained, not with time. With a clock, a flood that was refused through an outage would look light and take the reserve.

The price is that a single heavy producer is refused at 80% of `hot.max_bytes`. The published headroom counts to that point, and was within 10% of the
time to the first refusal in `BudgetTest`.

## Wrong guess

The first version compared a producer with the heaviest on the same leader. In simulation seed 913, two producers on one node got about 15 acknowledgments
each in 30 s, while three on another got 370 each. The flood filled the first node as a follower, and there the starved producers were the heaviest it knew. Pings
now carry each node's heaviest users, and answers carry the heaviest of all who write to that node. Passing on one combined maximum would have let an idle node,
where nothing fades, feed an old value back for ever.

Hints first grew to half the time for which nothing had drained. On a real cluster with a budget of 4 MiB, a store outage of 6 s then stalled a
producer for 10 s, so they now grow to a quarter.
