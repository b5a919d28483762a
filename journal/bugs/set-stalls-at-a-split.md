# `meters set` waits for five seconds if it meets a split

**Found** by a model, as a tester of release 0.6. It is open, and no fix has been tried yet.

**What it takes.** Plain use.

**How it showed.** A call that takes 5.2 to 5.6 s, where the others take under one.

**Cause, mostly from reading.** `Command.Sorted` in `internal/control/shards.go` lacks `Configure`, so the call is sent to the sealed shard until its time is up.

**What would be right.** The call begins again at once, as an import does.

**Test.** `experiments/finds`: `TestFinds/set-stalls-at-a-split`, which is expected to fail.
