# `sync` lowered a right counter to a server's stale one

**Found by** a model, as tester of the fix for [high-counter-cannot-be-corrected](high-counter-cannot-be-corrected.md), on real processes. No release had it.

**How it showed.** A list gave new meters their right counters, and a round then brought a server's, which were 5. The meters at 2,000,000 delivered nothing, and those at 5,000 to 200,000 needed far searches. Release 0.6 delivered all at once.

**Cause.** Any put could lower a counter that no reading had borne out. But a network server counts only the frames that it accepts, so its figure can stand still for good, and each round would undo the operator's list.

**Fix.** A put with `in_use` lowers nothing.

**Cost.** A counter that is too high is mended only by an import. An older list that follows a newer one still lowers counters, since it looks just like a correction. The newer list mends that, and the kept frames then come.

**Test.** `TestACounterIsLoweredOnlyByAFigureAndAtTheSixthLevel` in `internal/core/shard`.
