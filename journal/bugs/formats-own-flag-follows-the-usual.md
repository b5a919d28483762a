# A format's own flag follows a change of the usual one

**Found** by a model, as a tester of the fix for [other-formats-keep-wrong-flags](other-formats-keep-wrong-flags.md), which caused it. That tester had proposed the fix. No release has it.

**How it shows.** Meters are imported with `--other-formats 24@1+unconfirmed`. New firmware confirms their usual readings, and `meters set --confirmed` says so. None of 20 clean frames of the other format, which is still unconfirmed, then gives a reading. Release 0.6 delivers all.

**The promise.** docs/meters.md, "Lengths and formats": an entry that ends with `+unconfirmed` does not have the usual flag. "Changing settings": whatever you leave out stays as it is.

**The cause.** The registry stores only a format's flags, and not whether its entry named them. `fillHeader` in `internal/core/registry/omitted.go` takes each that equals the usual one for one that was not named.

**Fix.** No flag follows any more, and the change is refused unless it gives the formats too.

**Test.** `TestAFlagThatAKeptFormatSharesIsChangedOnlyWithTheFormats`, and the script of this name.
