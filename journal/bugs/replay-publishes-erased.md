# A slow MQTT replay published an erased meter's reading

**Who found it.** A model, testing the clients and connectors on 8a898b7b.

**How it showed.** With `--replay --rate 20`, a reading was published 18 s after its meter had been erased.

**The cause.** A replay gave whole batches to the target, and only the subscription's loop read aged ones again.

**The fix.** Both send by the same portions. A replay counts a reading's age from the call, since a batch may wait in the stream's buffers.

**The test.** `TestAReplayLeavesOutWhatIsErasedBehindItsPace` in `internal/forward`.
