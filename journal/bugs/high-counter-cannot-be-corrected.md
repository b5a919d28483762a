# A counter that was imported too high cannot be corrected

**Found by** a model, as tester of counters and kept frames.

**How it showed.** One list gave 2,000,000 for 20,000. The right list was `already known`, and none of 80 frames was delivered, even after a removal and another import. A running meter's 1,980,000 skipped counters were also counted as lost.

**Cause.** A put only ever raised a session's next counter. The counters below stayed open, but the search goes back only about a million.

**Fix.** From level 6, a put whose counter lies below the window takes the next counter back, over open counters alone, so that none opens or closes. The losses and the horizon above it go too, and the kept frames are tried again. The counter 0, and one that is marked as unknown, lower nothing, since every join gives those.

**What else was considered.** Going right down to the last reading would put forgotten counters in the window, whose bits can only say "open" or "delivered". So it stops 128 above the highest closed counter. Searching further back would have left every later frame to a far search, and the accounts wrong.

**Cost.** Such a meter's next 128 readings are taken as late ones. They count as lost until they come, and a rescued one is not acknowledged to the meter. An export that is over 128 counters old lowers a silent meter's counter too, and its losses are counted again at its next reading.

**Handovers.** `handover-closes-too-much` was the same with `--handover`, whose counters are closed. A row now has a mark while nothing else has closed any, and a second handover with `--reopen` then opens them again. A reading, a join with another row or a tombstone, and a restore's witness each take the mark away, so no counter can be delivered twice.
An ordinary list opens nothing, since it may be older than what the other system has delivered. The mark lies in two bytes that have no use before a reading. A handover from below level 6 has none.

**Tombstones.** `tombstone-keeps-wrong-counter` brought the wrong counter back for good after a second removal. A row's unproven counter is now lowered before it leaves a tombstone. One that was archived below level 6 stays as it is.

**Tests.** `TestTheRightCounterMendsOneThatWasTooHigh`, `TestTheRightHandoverMendsOneThatWasTooHigh`, `TestATombstoneDoesNotKeepACounterThatWasTooHigh` and `TestACounterIsLoweredOnlyByAFigureAndAtTheSixthLevel` in `internal/core/shard`, and `TestTheRightCounterReachesAReplacedSession` in `internal/core/registry`. `TestASetIsAMapOfItsCounters` now mixes corrections in.
