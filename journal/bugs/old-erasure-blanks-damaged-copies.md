# At an erased meter's address, an unexplained report whose time is a guess is destroyed for good

**Found** by a model, as a tester of release 0.6. It is open, and no fix has been tried yet.

**What it takes.** One ordinary fault, at any time after the erasure. A gateway reboots while it holds damaged copies, and their siblings come later.

**How it showed.** The meter is registered again, and has delivered lower counters since. Yet its copies are stored without their frames and get no verdict that is served, so the second pass recovers nothing. By the code, the same befalls any other meter that is ever given that address.

**Cause, mostly from reading.** `blank` in `shard/erasedlate.go` asks only `Mark.Covers`, which is true of every guessed time. Unlike `withholds`, it has no exception, and a mark never goes.

**What would be right.** Once a session at that address has delivered since the erasure, such a report keeps its frame, and `withholds` judges it when it is rebuilt.

**Test.** `experiments/finds`: `TestFinds/old-erasure-blanks-damaged-copies`, which is expected to fail.
