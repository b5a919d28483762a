# A restored cluster served from two empty disks

**Found** by a model that tested the core on 94be405.

**How it showed.** One node was down while the others acknowledged 6,000 reports. Those two started on empty disks. Every shard served from the old log, and nobody had accepted a loss.

**Cause.** That of [the wiped former members](wiped-former-members-elect.md): no vote was blank in a group with a lineage.

**Fix.** The same. Such groups now wait, like any other.

**Test.** `TestTwoEmptyDisksWaitInALineage`.
