# Two slow voters passed the lead back and forth for ever

**Found by** an independent tester (a model), on moves.

**How it showed.** With the third voter down, the syncs of the other two took 400 ms for five seconds. An election then came every 2 s without end. Both stayed `slow`, and `ALTER TABLE` got `UNAVAILABLE`.

**Cause.** A slow leader yielded to the first voter that was up, even a slow one. Each new leader starts the 15 s of probation and the 11 s of a change again, so neither ever passed.

**Fix.** A slow leader yields only to a voter that is strictly better off: sound, then slow at `disk`, at `store`, and at `network`. While the verdicts stand, the lead can move at most three times.

**Not done.** A new term still starts those clocks again. Keeping them would take a stored time for each, and the 11 s rest on leases that the former leader may have granted until its last moment.
So elections from another cause, more often than every 15 s, still keep a slow node off duty.

**Cost.** None known.

**Test.** `SlowVotersTest`. Both methods failed before. The second first asserted who wins the very next election, and failed once on saturated cores, where a slow voter won one. It now asserts whom the leader asks, and who leads in the end.
