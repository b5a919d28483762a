# `consumers replay --settle` settled relays' frames without printing them

**Found** by a tester, which was a model, while it tested the Go client and the commands that read on 94be405.

**How it showed.** Twenty were in doubt. It printed none, and settled all.

**Cause.** It printed as `tail` does without `--relayed`.

**Fix.** A replay prints them, with their label `relayed`. It cannot know whether the holder wanted them.

**Test.** `TestARelayedFrameIsNotPrintedAsTheRelaysReading`.
