# A planned stop on a thin link left 46,000 readings in doubt

**Found** by a tester, which was a model, while it tested the Go client and the commands that read on 94be405.

**How it showed.** `tail --subscription` got SIGTERM while it caught up at 4 Mbit/s. It exited with 0, and said nothing.

**Cause.** `Finish` fetched again all that had been on its way, within a fixed 5 s, and dropped the error.

**Fix.** `Run` now ends by releasing what its handler never had, which takes one small call a shard however thin the link is. The next holder gets those readings. With `Finish` it waits up to 30 s, and otherwise returns `ErrUnfinished`, on which `tail` fails.
So `Finish` no longer hands the handler more readings. Waiting for as long as they kept coming would have outlasted a supervisor's patience.

**Test.** `TestAPlannedStopGivesBackWhatIsOnItsWayOrSaysThatItCannot`.
