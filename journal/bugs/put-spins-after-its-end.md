# A put that was called off spun for a second

**How it showed.** Four of 1,000 simulated runs from seed 79100000 never ended, and so stopped their sweep without a word.

**Cause.** `spreadLengths` ignored what `loop.Sleep` returned. Once its context had ended, each sleep returned at once. On a real node that spun for up to a second. In the simulation work takes no time, so that second never passed.

**Fix.** The put now ends with its context. Of the 32 other callers, `Watcher.HandOver` had the same fault, for up to 5 s. The rest test the context in their loop, run a fixed number of rounds, or have a context that never ends.

**So that the next one names itself,** the simulated world counts the waits and events of each instant, and fails the run at 2^20. That gives the seed and the spinning task's stack. A watchdog on the real clock was not built: under the race detector and at a low priority a sound run takes minutes, so it would fail by chance. A loop that never calls `Wait` at all is left to `go test -timeout`.

**Tests.** `TestAPutThatIsCalledOffWaitsForNoLength` failed before the fix. `TestARunWhoseClockStandsStillFails` checks the guard.
