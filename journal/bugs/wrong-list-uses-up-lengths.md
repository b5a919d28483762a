# One wrong list used up the 32 reading lengths for good

**Found** by a model that used release 0.7. A list whose lengths came from the wrong column filled the topology. No correction or removal freed any, and the refusal of a later length could say that it was safe to run again.

**Fix.** From level 7, a call that finds no room asks every shard for the lengths of its live sessions, and has the topology retire the others. That reads every row, so it is done only at the limit.

- The right list needs its length before the wrong ones are free. So a call that gives a registered meter a new length may go eight past the limit.
- An agent takes a node's list only if it is longer than its own, and drops damaged frames of other lengths. So the topology keeps the retired ones for stations.
- A call may be about to store a length that another retires. Both look again afterwards, so the later one restores it.
- The nodes go on searching them too. At first they did not, and a tester (a model) lost all 16 damaged frames of disabled or removed meters whose length had been retired. No shard knows its cold sessions' lengths without reading the disk. The price is that noise can build tables for retired lengths, as `noise-builds-unused-tables` says.

**Also considered.** With no limit there would be nothing to free, but noise builds repair's tables for each length, and 16 long ones have taken 3.7 GB. A command to forget lengths would leave the operator to know which no meter has.

**Cost.** `meters import` still refuses whole a list that has too many by itself. If it is too many only with those in use, the import now stops at the batch that brings them, since the command cannot know which are in use.

**Tests.** `commands.TestAWrongListDoesNotUseUpTheLengths`, and `lengths_test.go` in `internal/core/registry`.
