# Correcting a meter's flags leaves its other formats with the wrong ones

**Found** by a model, as a tester.

**How it shows.** Meters are imported with `--other-formats 24@1`, and wrongly with `--confirmed`. `meters set --confirmed=false` corrects that, and their usual frames are delivered. None of the 20 frames in the other format is. `meters export` now has `24@1+confirmed`, which nobody gave. With `--other-formats 24@1` in the same command, all are delivered. By the code, so it is with `--adr`, and with a list or a rule that has the flag and no `other_formats`.

**The promise.** docs/meters.md, "Lengths and formats": such an uplink has the same flags as the usual one, unless its entry ends with one of its own, and `meters set` changes the usual header.

**The cause.** The registry stores each format's flags as values, and forgets that they were the usual ones. `fillHeader` in `internal/core/registry/omitted.go` copies the stored formats as they are.

**Fix.** A kept format's flag follows a change of the usual one, if the two were equal.

**Test.** `TestAKeptFormatFollowsAFlagThatWasTheUsualOne`, and the script of this name.
