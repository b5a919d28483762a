# `consumers skip` can give up fewer than 32 sound readings between two losses

**Found** by a model, as a fixer, as the limit of [its fix](skip-joins-two-losses.md). It is open, and has been shown only on the search itself.

**What it takes.** One span covers two losses, and all that lies between them is a block with fewer than 32 readings.

**Cause.** `firstSound` tries every 32nd reading, since each lost one takes 2 s to fail. Trying all would take nine hours for a million.

**What is left to try.** A node could tell a reader where the damaged blocks end.

**Test.** `forward.TestAShortBlockBetweenTwoLossesIsFound`, which is expected to fail.
