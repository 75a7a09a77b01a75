# A USING column was read from a table outside the join

**Found by.** An independent tester (a model), on SQL's answers.

**How it showed.** In `FROM readings r, meters m JOIN tariffs t USING (region) WHERE region = 2`, the condition went to `readings`.

**Cause.** A merged name was given to the leftmost table of the whole FROM.

**Fix.** It is resolved only if every join that has the name on both sides merges it. Tables that share an alias are not resolved at all.

**Cost.** Such conditions run on the coordinator.

**Test.** `NamesTest.aNameThatOthersHaveToo`. It fails without the fix.
