# In an outage, two floods filled a follower and shut out its quiet producers

**Found by** an independent tester (a model), on crowds and overload.

**How it showed.** Two heavy producers wrote to partitions with one node in common. That node reached 121% of `hot.max_bytes`, and refused single rows for every partition that it led.

**Cause.** A write needed room on one follower only, while the other was sent it too, up to 125%. As a leader, that node then refused everything above 100%.

**Fix.** While the store is known to be down, a write is held against the fullest follower that is still being sent records. And whatever a node gets without
having admitted it no longer uses up its reserve ([the next bug](192-a-move-used-up-the-reserve.md)), which also covers a slow store and the seconds before an outage is known.

**Cost.** In an outage a heavy producer is refused as soon as any of its three replicas is at 80%, where one with room used to be enough. With the store up nothing changes,
so that one stuck node does not hold up its neighbours.

**Test.** `FairSharesTest.floodsOnTwoLeadersStopWhenTheNodeThatTheyShareIsFull` reached 125% without the fix.
