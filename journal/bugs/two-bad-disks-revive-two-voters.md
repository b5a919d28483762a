# An old disk and an empty one revived a group of two voters

**Found** by a model, as a tester of layouts.

**How it showed.** After a growth to five, one disk was put back to a time when a third node had lost its vote, and another was wiped. The two served alone, and 3,043 of 14,000 acknowledged readings were lost.

**Cause.** The copy's own vote and one blank vote were a unanimous election.

**Fix.** Such a candidate must be intact, or hear from a third member that knows nothing later. [Who may vote](../who-may-vote.md) has the argument, and what else was tried.

**Cost.** A group of three waits if one node has long been away, and a power cut empties a disk of the other two. The third node's return ends that, and so does `cluster vouch` for the sound one.

**Left.** Two copies from that time still go on by themselves. The same page shows that no rule can prevent it. `TestTwoOldDisksReviveNoGroupOfTwoVoters` is expected to fail.

**Tests.** `replica/simulation`: `TestAnEmptyDiskRevivesNoGroupOfTwoVoters` and `TestOneOfTwoVotersGoesOnBesideAnEmptyDisk`. `ops/health`: `TestOneOfTwoVotersCanBeVouchedForBesideAnEmptyOne`.

What is left of it is the known issue `two-old-disks-revive-two-voters`.
