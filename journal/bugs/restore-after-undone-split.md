# A restore refused a sound table after an earlier one had undone a split

**Found** by a model that tested the operator's tools on 94be405.

**How it showed.** One restore had undone a split, and the table's old rows were later deleted. A restore of a new backup then said that the table lacked readings of a descendant.

**Cause.** The table still had the vanished shards' cursors, and the restore took those shards for ones that came after the backup.

**Fix.** A descendant begins in its parent's era, so it is read only from the backup's era on.

**Test.** `TestARestoreAsksNothingOfShardsThatAnEarlierOneUndid`.
