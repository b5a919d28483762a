# `TestPilot` timed out on two shared cores

**Who found it.** The last check of 94be405, by a model, met it in `go test ./...`.

**How it showed.** The test ended with "waited 1m0s for a pilot of the restored cluster". It did so again with one core that it shared with seven busy loops.

**The cause.** Every test of the commands had two minutes for all its steps together. This one needs 30 s of CPU, so on a starved machine its context ended, and each later command failed at once. My first guess was that it ran whole pilots while it polled. Sleeping first made it 13 s longer and no cheaper.

**The fix.** The tests have no limit of their own for the sum of their steps. Each wait keeps its minute, and `go test`'s own limit ends a hung command.

**The test.** `TestPilot`, under that load.

A reviewer noted that this left single commands with no limit, so each command and each call of the harness now has the 2 minutes to itself.
The tests' own calls were still without one, so a test's context now ends once 2 minutes pass with no step.
