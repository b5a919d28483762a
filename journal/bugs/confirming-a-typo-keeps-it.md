# `--confirm-keys` alone keeps a disabled device's mistyped AppSKey for its waiting frames

**Open, and new in 0.7.** Found by a model, as tester of the fix for [mistyped-key-outlives-correction](mistyped-key-outlives-correction.md), whose remainder it is.

**How it shows.** It is that bug's story, with the command that release 0.6 advises. All 30 readings from the disabled time came as garbage. Release 0.6 delivers them right, and so does `--old-key-wrong`.

**Cause.** `sync --confirm-keys` says that the meter used the old key, unless it is told otherwise.

**Right.** For a disabled device with a new AppSKey, the command refuses until it has been told which story is true.

**Script.** `experiments/finds/testdata/checks/confirming-a-typo-keeps-it`.
