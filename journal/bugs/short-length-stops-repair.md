# A short length stopped the repair of others

**Found by** a model that tested the meters' state machine on 94be405.

**How it showed.** Once any meter was registered with 4 bytes, over 90% of the 28-byte `full` frames with one damaged byte were called `noise`.

**Cause.** They were taken for `strong` frames. Under 32 bytes those have a chunk check inside the address, so the copies went to the wrong shard.

**Fix.** It is that of [the same mistake at other lengths](other-length-stops-splicing.md).

**Test.** `TestAnotherMetersLengthStopsNoRepairOfALoneCopy`, in `internal/core/search`.
