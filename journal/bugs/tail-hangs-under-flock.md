# `tail` hung when another program had locked its output

**Found** by a model, as a tester of the fix of [torn lines](torn-line-spoils-other-share.md). No release had it.

**How it showed.** `flock out.jsonl reweave tail --no-follow --cursors place.json >> out.jsonl`, which keeps a cron job's runs apart, printed nothing, logged nothing and never ended. Release 0.6 printed all 1,000 readings.

**Cause.** Each write waited without limit for a lock on the output, which the command's own wrapper held.

**Fix.** A write waits about 2 s for the lock, and then goes on without it. Later ones do not wait until it has been free. The check of the last byte needs no lock to be right, unless another share is killed between that check and the write.

**Also considered.** A record lock on a byte beyond the file's end does not meet `flock` on a local disk, but it does on NFS, and a paused share would still stop the others.

**Cost.** Such a run starts 2 s late. A share that finds the lock taken sleeps a millisecond.

**Test.** `ops/tail`: `TestALockThatAnotherProgramKeepsDelaysOnlyTheFirstWrite`.
