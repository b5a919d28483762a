# `--confirm-keys` alone kept a disabled device's mistyped AppSKey for its waiting frames

**No release had it.** Found by a model, as tester of the fix for [mistyped-key-outlives-correction](mistyped-key-outlives-correction.md), whose remainder it is.

**How it shows.** It is that bug's story, with the command that release 0.6 advises. All 30 readings from the disabled time came as garbage. Release 0.6 delivers them right, and so does `--old-key-wrong`.

**Cause.** `sync --confirm-keys` said that the meter had used the old key, unless it was told otherwise. An import made the opposite guess, and so garbled the other story.

**Fix.** Neither guesses any more. [The design](../which-app-key.md) has the rule.

**Tests.** `TestFramesFromBeforeAnAppSKeyChangedWaitUntilTheOperatorSaysWhen`, and the script of this name.
