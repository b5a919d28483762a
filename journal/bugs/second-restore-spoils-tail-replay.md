# After a second restore, `tail --replay` fails for good

**Who found it.** A tester, which was a model, showed it on real processes of db888d70.

**How it showed.** `tail --cursors` ran in two restores of one backup. Each replay then failed, and about 1,000 readings were never printed.

**The cause.** The file had one span for each shard and era. Both restores have the same era, so the span joined offsets of both.

**The fix.** A span names its history, and a replay passes over those of histories that the cluster does not descend from. They stay in the file, since the restore of a newer backup may bring one back.

**The cost.** The cursors file has one more field in each span. A span that 0.6 has already joined still fails, with the same advice.

**The test.** `TestOnlyTheDoubtsOfTheClustersOwnHistoriesAndShardsAreReplayed`.
