# A removed node was waited for after a restart

**Found by** two independent testers (models), on moves and on the operator's tools.

**How it showed.** A node was drained and removed in a store outage, and all nodes then crashed. The cluster waited for that node, and advised a command that "can lose replicated rows". The command ended the wait, but answered 404.

**Cause.** The survey of placements awaits every node that the store's record lists, and excused only members that are gone. A removed node is no member.

**Fix.** A node that the voters have removed is excused on the same terms as a gone one: the record is no newer than their log, and no saved placement has it as a member again. `declare-gone` of a removed node succeeds.

**Cost.** None.

**Test.** `StaleVotersTest.aNodeThatWasRemovedInAnOutageIsNotWaitedFor`, which failed before.
