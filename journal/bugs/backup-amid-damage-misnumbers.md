# A backup that began amid damage gave its records wrong offsets

**Found** by a model that read the export on f0d17bd7, while it fixed [another bug](hung-leader-sends-no-snapshot.md). It was shown by a test, and not on real nodes.

**How it showed.** The block with the oldest unconfirmed reading was damaged on the leader, and so was the block before it. The export fetched both from another replica and called itself whole, but all its offsets were too low.

**Cause.** The search for the first block cannot see into damage, and so stops at its start. The copy took its first offset from the end of that block, though the first record that it kept came later.

**Fix.** The copy takes its offset from the first record that it keeps.

**Test.** `feed.TestAnExportThatBeginsAmidDamageKeepsTheOffsets`.
