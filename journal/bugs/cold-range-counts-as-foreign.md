# A backlog can be acknowledged and dropped if every meter of its address range has gone cold, and strangers have filled their room

**Found** by a model, as a tester of release 0.6. It is open, and no fix has been tried yet.

**What it takes.** Rarer. The last live meters of one 7-bit prefix are disabled, while a gateway has a backlog and other networks' frames fill their part of the room for kept frames. The script sets `--kept-bytes 4MiB` for that.

**How it showed.** Frames that were heard before the disabling get `unknown_meter` and count as dropped. No second pass delivers them, and no reading comes.

**Cause, mostly from reading.** `term.inFleet` in `internal/core/shard/leader/keep.go` goes by the prefixes of live sessions alone, though a cold session can deliver only frames that are kept. `keeper.leaveToSecondPass` leaves the frame to a pass that only a put would start.

**What would be right.** An address that has a cold session counts as the fleet's.

**Test.** `experiments/finds`: `TestFinds/cold-range-counts-as-foreign`, which is expected to fail.
