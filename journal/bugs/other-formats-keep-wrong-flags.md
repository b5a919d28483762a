# Correcting a meter's flags leaves its other formats with the wrong ones

**Found** by a model, as a tester.

**How it shows.** Meters are imported with `--other-formats 24@1`, and wrongly with `--confirmed`. `meters set --confirmed=false` corrects that, and their usual frames are delivered. None of the 20 frames in the other format is. `meters export` now has `24@1+confirmed`, which nobody gave. With `--other-formats 24@1` in the same command, all are delivered. By the code, so it is with `--adr`, and with a list or a rule that has the flag and no `other_formats`.

**The promise.** docs/meters.md, "Lengths and formats": such an uplink has the same flags as the usual one, unless its entry ends with one of its own, and `meters set` changes the usual header.

**The cause.** The registry stores each format's flags as values, and forgets that they were the usual ones. `fillHeader` in `internal/core/registry/omitted.go` copies the stored formats as they are.

**Tried.** A kept format's flag followed the usual one if the two had been equal. That [broke a format which had named its own](formats-own-flag-follows-the-usual.md).

**Fix.** Such a change is refused unless it gives the formats too. To store which flags were named would change a shard's kinds, and could not help the meters that earlier releases stored. `sync` is not refused, since its meters would have no keys meanwhile.

**Test.** `TestAFlagThatAKeptFormatSharesIsChangedOnlyWithTheFormats`. The script of this name now does as a refusal says.
