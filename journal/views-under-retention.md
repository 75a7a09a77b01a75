# Views under a moving retention floor

**Problem.** Every fresh cut of a table with retention has a new floor, and a view must leave out exactly the rows below it. A
partial aggregate cannot give rows up.

These options were only reasoned about; the last is tested against the definition at random floors.

| Option | Why not |
|---|---|
| Read a piece from raw rows if it has a row below the floor | One late row spoils a whole piece, and merged pieces span the whole retention. Nearly every read would be raw |
| Keep each group's least and greatest time | A group such as one meter's always spans the floor |
| Always store by day too | The latest reading of 3M meters would grow by 3M partials a day, on tables that never expire anything |
| **Store by a bucket of time only where rows expire** | Chosen |

Buckets that start at the floor or later come from pieces, and the one across it from raw rows. A per-minute view already has such
a key and pays nothing; a read of recent minutes skips the raw scan. Other views get a hidden key, at most a sixteenth of the
retention wide, by compiling their SELECT with one more key.

The layout then depends on the retention, so the bucket is part of the name under which pieces are stored. Changing it starts a new
set of pieces, and the old one is swept like a dropped view's. That is wasteful for a view whose own key would have served, but the
name must be known without compiling anything, on the thread that hears cluster states.
