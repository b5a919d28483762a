# A shard that begins again after an accepted loss can deliver an erased meter's backlog

**Found** by a model, as a tester of release 0.6. It is open, and no fix has been tried yet.

**What it takes.** Rarer. A shard loses all its replicas, while a gateway still holds reports with damaged addresses from before an erasure that the operator does not count as recent.

**How it showed.** The meter's own shard lost nothing and has its mark, yet the copies that fall into the emptied shard give their readings.

**Cause, mostly from reading.** The emptied shard catches up in epoch but has no `LastErasure`, so `Backdate` in `shard/leader/erasedlate.go` flags nothing.

**What would be right.** A shard that learns of missed epochs flags every report that is older than that moment.

**Test.** `experiments/finds`: `TestFinds/emptied-shard-leaks-erased-backlog`, which is expected to fail.
