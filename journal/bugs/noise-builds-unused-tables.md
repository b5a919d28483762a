# With several long readings, noise makes each node keep over a gigabyte of tables

**Found** by a model, as a tester of release 0.6. It is open, and no fix has been tried yet.

**What it takes.** Plain use, in a fleet with several long readings. The script has 1,200 `lean` meters of six lengths from 96 to 200 bytes, and 8,000 frames of noise of any size, given through the Go client.

**How it showed.** Each node's live memory grows to over five times what the fleet's own damaged frames need, and is never given back.

**Cause, mostly from reading.** `Lengths.Layouts` and `Lengths.Filled` in `frame/formats.go` call a size usual if any profile would give it to a registered length. `Pool.equations` in `internal/core/search/tables.go` therefore lets `strong` and each fill of `full` pass the ration of 256 MB, and the check that a frame shows a meter. `codes` in `internal/core/repair/code.go` keeps them for good.

**What would be right.** Only the sizes that registered meters send are outside the ration.

**Test.** `experiments/finds`: `TestFinds/noise-builds-unused-tables`, which is expected to fail.
