# A new node said that its replicas had been overruled

**Found** by a model that tested the core on 94be405.

**How it showed.** After a split and an accepted loss, each empty replacement node set 24 replicas aside, and `status` failed until the files were deleted.

**Cause.** That of [the wiped former members](wiped-former-members-elect.md). The node did not count as having started blank, so it began the children again, in the old lineage, as it replayed the parent's log.

**Fix.** The same.

**Test.** The cause has the tests named there. This symptom has none of its own, and was checked with the tester's script.
