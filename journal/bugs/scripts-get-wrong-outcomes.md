# Five exit codes and counts misled a script

**Found** by a model, as tester, by holding the commands against docs/scripts.md.

| what it did | what it does |
|---|---|
| An import that stored all but a twin, or all but the sessions at a full address, exited with 1, so a script repeated it for ever. | It exits with 2, and so does its dry run. |
| `meters set --list` dropped a row that was marked as disabled or unsupported, with no word. | It takes the row. If the cluster has no live session of that meter, it names it and exits with 2, as for any other. |
| `consumers settle` counted the readings that it was asked to settle. | It counts those of them that were in doubt. |
| `--days 0` and an unknown role or name exited with 1. | They are checked as the command line is parsed, and exit with 80. |

**Causes.** The import gave its refusals as plain failures, and `meters set` dropped rows as an import does. `settle` never asked what was in doubt, and the `credential` commands checked their arguments only once they ran.

**Test.** `TestExitCodesAndCountsSayWhatWasDone`, and the script of this name.
