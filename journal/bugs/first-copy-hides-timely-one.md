# A clean frame from before its meter was disabled is not delivered, if a copy with a later or guessed time came just before it

**Found** by a model, as a tester of release 0.6. It is open, and no fix has been tried yet.

**What it takes.** Rarer. A device is disabled while a gateway has a backlog, and another copy of the same frame comes up to two minutes before that gateway's. The other copy has a guessed time, since its gateway has rebooted, or it is a repeated transmission that was heard after the disabling.

**How it showed.** The timely copy is acknowledged with the verdict `unknown_meter`, and no reading comes. Without the other copy, the same report is delivered at once.

**Cause, mostly from reading.** `keeper.keep` and `copyKey` in `internal/core/shard/leader/keep.go` keep only the first copy of the same bytes in a minute or two, whatever its time. Whether a cold session thaws for a frame depends on that one copy's time (`internal/core/shard/retry/thaw.go`).

**What would be right.** A copy that was heard earlier than the kept one, or whose time is certain where that one's is not, is kept too.

**Test.** `experiments/finds`: `TestFinds/first-copy-hides-timely-one`, which is expected to fail.
