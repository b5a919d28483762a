# For ten minutes after a backlog, `status` can be healthy while new readings are lost

**Found** by a model, as a tester of release 0.6. It is open, and no fix has been tried yet.

**What it takes.** Rarer. A station returns from an outage of over ten minutes, and readings are being lost for another cause, as in a long storm.

**How it showed.** 1,500 readings are lost for good beside 3,500 delivered ones, of which 2,000 are the backlog. `status` is healthy at all 15 looks, and `reweave_alerts` is 0.

**Cause, mostly from reading.** `Observe` in `internal/core/trend/trend.go` takes the growth of the net `lost`. So the losses from before its window, which the backlog takes back, cancel as many new ones.

**What would be right.** Only the losses that were counted within the window are taken off it.

**Test.** `experiments/finds`: `TestFinds/backlog-hides-new-losses`, which is expected to fail.
