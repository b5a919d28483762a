# A backup without the oldest readings replaced their last copy

**Found** by a model that tested the operator's tools on ca96bc93.

**How it showed.** All three replicas lost the oldest file of unconfirmed readings. The next backup gave no warning, and overwrote the one that had them.

**Cause.** An export counted as whole unless it met a damaged block, and it began at the first block that was there.

**Fix.** An export that begins after the first record that is needed is not whole, so the command warns and keeps the earlier file. A leader now also waits for the other replicas' word on a missing start of its kept frames, as it did for readings.

**Test.** `TestAnExportOfAFeedThatHasLostItsStartIsNotWhole`.
