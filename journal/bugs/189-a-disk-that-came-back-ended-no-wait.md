# Bringing a voter's disk back did not end the wait

**Found by** an independent tester (a model), on the operator's tools.

**How it showed.** The voters started on empty folders while other nodes had logs, and asked for a voter's disk. One was restarted on its real folder, and they went on asking.

**Cause.** The empty voters had elected a leader and committed entries without a state. Logs were ranked by term and index alone, though these were two histories.

**Fix.** Each voter says whether its log is blank, that is, has entries and no state. A voter with a state does not join while another's log is blank, and a blank one that sees such a voter
waiting puts its log aside. Then the real log wins, as after the loss of two disks. A follower that merely lags at a first start is blank too, so it gives way only to one that waits.

**Cost.** A voter with a blank log asks the others for their standing five times a second. Their answer has two more fields.

**Tests.** `VoterDiskTest.oneDiskThatComesBackEndsTheWaitOfEmptyVoters` and `VoterGateTest.aDiskThatComesBackWaitsUntilTheEmptyVotersHaveGivenUpTheirOwnLog`.
