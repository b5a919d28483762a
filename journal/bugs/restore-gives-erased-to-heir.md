# A restore can serve an erased meter's readings again under its keys' next holder, if the meter joined after the backup

**Found** by a model, as a tester of release 0.6. It is open, and no fix has been tried yet.

**What it takes.** Rarer. A meter joins after the last backup, is erased, and its session is then registered under another EUI.

**How it showed.** The restore repeats the erasure, and still every erased reading of that session is served with its payload, as the heir's.

**Cause, mostly from reading.** The record has only addresses. `markAddress` in `shard/erasedlate.go` knows no key there, and stores the print 0, which `withholds` never matches.

**What would be right.** The record has the keys' prints.

**Test.** `experiments/finds`: `TestFinds/restore-gives-erased-to-heir`, which is expected to fail.
