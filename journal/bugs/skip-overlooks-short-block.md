# `consumers skip` could give up fewer than 32 sound readings between two losses

**Found** by a model, as a fixer, as the limit of [its fix](skip-joins-two-losses.md). It has been shown only on the search itself.

**What it takes.** One span covers two losses, and all that lies between them is a block with fewer than 32 readings.

**Cause.** `firstSound` tried every 32nd reading, since each lost one takes 2 s to fail. Trying all would take nine hours for a million.

**Fix.** The command asks every node where its own damage ends (`FindReadable`), and stops at the earliest answer. A replica's search for a block already passes the next sound one, so that costs no more than a failed read. It asks twice, 2 s apart, since a starved node can pass for one that is away.
If a node cannot say, as one of 0.6 or one whose disk refuses reads, it tries every reading instead.

**Cost.** A skip no longer takes 16 minutes for a million lost readings. Where it must try every one, it passes 32 a second.

**Tests.** `forward.TestAShortBlockBetweenTwoLossesIsFound`, `feed.TestHolesAreJustWhatCannotBeRead`, and `TestSkipStopsBetweenTwoLosses` in `test/commands`. No test has a short block between two losses on real nodes.
