# A quote and an inch mark joined two neighbouring rows

**Found by** an independent tester (a model), on file loading.

**How it showed.** `A-2,"Best screen,$150` above `A-3,Monitor 27",$210` loaded as one row. So did `1,"Great screen` above `2, mine is 27"`.

**Cause.** [The earlier rule](load-quotes-swallowed-rows.md) wanted three lines where no bare number lines up, and took any line with a space after its commas for prose.

**Fix.** Two lines are enough. Codes such as `A-9` and `A-10` line up like numbers, and a digit before the closing quote outweighs the look of prose if something lines up.

**Wrong guess.** At first that digit counted even with a word below the first line's ID. It refused 204 of 500 generated files of notes, for texts that end in `it cost 1,200`. Now it refuses none of them.

**Cost.** `Bo,"Elm St¶Leeds,UK"` gets the question too, since it has two readings. Two lines that look like prose, with nothing that lines up, are read by the standard.

**Test.** `FaithfulLoadTest.csvThatCouldLoseSomethingIsRefused`.
