# Five exit codes and counts mislead a script, such as 1 for an import that leaves out a twin

**Found** by a model, as a tester of release 0.6. It is open, and no fix has been tried yet.

**What it takes.** Plain use.

**How it showed.** An import that stores all but a twin exits with 1 and not 2, so a script repeats it for ever. `meters set --list` drops a row with `is_disabled` with no word, and exits with 0. `consumers settle billing 0:0-100` counts 100 settled readings in a cluster that has none. `--days 0` and an unknown role exit with 1 and not 80.

**Cause, mostly from reading.** In `cmd/reweave`, `metersImportCmd.run` returns a plain error, `metersSetCmd.Run` never looks at the rows that were left out, `consumersSettleCmd.Run` counts what was asked, and `credential.go` checks its values too late.

**What would be right.** The codes of `docs/scripts.md`, and counts of what was done.

**Test.** `experiments/finds`: `TestFinds/scripts-get-wrong-outcomes`, which is expected to fail.
