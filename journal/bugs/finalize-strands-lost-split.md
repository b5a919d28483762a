# `finalize` closed the only way to a lost split's children

**Found** by a model that tested named histories, on real nodes.

**How it showed.** At level 4, lost nodes returned with a split that the survivor had missed. ca0658d6 takes the children in. This release does not, and tells the operator to go back to that one.
But `cluster finalize` succeeded, and the only remedy left was to give up those shards' readings.

**Fix.** It now refuses while a replica has children that the topology lacks.

**Test.** `TestNoUpgradeIsFinalWhileTheTopologyLacksASplit`.
