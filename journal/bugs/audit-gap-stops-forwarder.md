# `forward network-server` exited after a long cut

**Who found it.** A model, testing the clients and connectors on 8a898b7b.

**How it showed.** Cut off for longer than verdicts are kept, it exited with "offset 1000 of shard 0 is no longer kept". Nothing was lost.

**The cause.** Any error of the audit feed ended the run, though the forwarder wants only the newest verdicts.

**The fix.** After `OUT_OF_RANGE` it reads from the newest again.

**The test.** `TestVerdictsThatAreNoLongerKeptDoNotStopTheForwarder` in `internal/forward/netserver`.
