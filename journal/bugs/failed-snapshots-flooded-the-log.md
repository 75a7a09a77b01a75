# Failed snapshots flooded a voter's log

**Found by** a developer (a model), in the logs of a run with full disks.

**How it showed.** "Failed to take snapshot" came 8,989 times, each with its stack.

**Cause.** Ratis logs a failure and asks again at its next turn.

**Fix.** The state machine warns once, tells Ratis that it took no snapshot, and tries at most once a second. Ratis then purges nothing. Turning off that logger would have hidden its fatal errors too.

**Cost.** A snapshot comes up to a second later once there is room.

**Test.** `ControlStateMachineTest`.
