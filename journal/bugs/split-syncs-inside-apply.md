# A split on slow disks made verdicts late

**Who found it.** A tester, which was a model, found it on real processes of 001dc447, while it tested the core.

**How it showed.** With syncs of 0.45 s and no failure, a split of a shard with files of kept frames or tombstones held it up for 5 to 9 s. Verdicts took up to 14.7 s.

**The cause.** Each child's directories and links were synced as they were made, inside the entry that seals the parent. That was 8 to 16 syncs in a row.

**The fix.** `vfs.Links` makes them with no sync, and the child's first checkpoint syncs them. Until then a crash repeats the split from the parent, whose files stay. A file system with no links still copies and syncs inside the entry.

**The test.** `feed.TestInheritingWaitsForNoSync`, and the archive's test of an heir. The tests that cut the power after the heir's first checkpoint fail if the later sync is left out.
