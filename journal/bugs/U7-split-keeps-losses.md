# Losses stayed after a split though their readings came

**Who found it.** It was a known limit of the accounts (U7). A tester, which was a model, showed it on real processes of 94be405, while it tested the known bugs.

**How it showed.** Every skipped frame came after a split, and about 2,000 of 174,000 stayed `lost`.

**The cause.** Each child got half of the losses that had no note. The one whose meters had more ran out, and the other kept the rest.

**The fix.** From level 4 a split counts each session's open counters above its first reading, and gives each child at least that many. They come from every account in proportion.

**The cost.** A split reads each session's counters once more.

**The test.** `shard.TestAChildTakesBackEveryLossOfItsMeters`.
