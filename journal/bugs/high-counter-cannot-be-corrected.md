# A counter that was imported too high cannot be corrected

**Found by** a model, as tester of counters and kept frames.

**How it showed.** One list gave 2,000,000 for 20,000. The right list was `already known`, and none of 80 frames was delivered, even after a removal and another import. A running meter's 1,980,000 skipped counters were also counted as lost.

**Cause.** A put only ever raised a session's next counter. The counters below stayed open, but the search goes back only about a million.

**Fix.** From level 6, a put whose counter lies below the window takes the next counter back, over open counters alone, so that none opens or closes. The losses and the horizon above it go too, and the kept frames are tried again. The counter 0, and one that is marked as unknown, lower nothing, since every join gives those.

**What else was considered.** Going right down to the last reading would put forgotten counters in the window, whose bits can only say "open" or "delivered". So it stops 128 above the highest closed counter. Searching further back would have left every later frame to a far search, and the accounts wrong.

**Cost.** Such a meter's next 128 readings are taken as late ones. They count as lost until they come, and a rescued one is not acknowledged to the meter. An export that is over 128 counters old lowers a silent meter's counter too, and its losses are counted again at its next reading.

**Limits.** Counters that `--handover` closed stay closed. So do those below an archived tombstone, which shows only if the meter is removed for over a week with the wrong counter, and after its correction is removed and added once more. `TestTheRightCounterMendsOneThatHasClosedCounters` expects both to fail, as `handover-closes-too-much` and `tombstone-keeps-wrong-counter`.
Neither is fixed, since a shard does not record why a counter was closed, and to open the wrong one would deliver a reading twice.

**Tests.** `TestTheRightCounterMendsOneThatWasTooHigh` and `TestACounterIsLoweredOnlyByAFigureAndAtTheSixthLevel` in `internal/core/shard`, and `TestTheRightCounterReachesAReplacedSession` in `internal/core/registry`. `TestASetIsAMapOfItsCounters` now mixes corrections in.
