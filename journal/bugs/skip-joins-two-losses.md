# `consumers skip` gave up the sound readings between two losses

**Found** by a model, as a tester.

**How it showed.** The first and third packs of a feed were damaged on every replica. A span that covered both took the second pack too.

**Cause.** `UnreadablePart` tried the first and the last reading of the span, and searched by halves only if the last came.

**Fix.** After that search it tries every 32nd reading of what it would skip, 64 at a time, and stops at the first that comes. Readings are lost in blocks of 32 KiB, so each full block is tried. A block of fewer than 32 readings between two losses can be overlooked. Reading the nodes' own lists of holes was considered, but a forwarder's credential cannot see them.

On a starved machine the first five probes of the sound block then timed out together, and 160 of its readings were given up. So it goes back from the first that comes, one at a time (`TestSlowProbesGiveUpNoSoundReadings`).

**Cost.** A skip takes 2 s more for each 2,048 lost readings, which is 16 minutes for a million.

**Test.** `TestSkipStopsBetweenTwoLosses` in `test/commands`, and `forward.TestEveryBlockBetweenTwoLossesIsFound`.
