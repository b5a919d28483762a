# Wiped former members elected a second leader in a restored cluster

**Found** by a model that tested the core on 94be405.

**How it showed.** In a cluster that had once been restored, a node returned after its shards had moved, beside two former members with new disks. The three elected it from its old log. It deposed the real leader, and readers got about half of the acknowledged readings, with no error.

**Cause.** An empty replica that hears of a higher lineage starts again with a floor at that lineage's first term. Any floor made a replica count as having a memory. So in a restored or forced group no vote was ever blank, and the rule of [one blank vote](../blank-votes.md) did nothing. The simulation of replicas had bad disks in forced groups, but only one at a time, and never a restored group.

**Fix.** A floor that names only a lineage, which has index 0, leaves a replica blank. It stops being blank as a new member does: with an entry, or with a floor from the leader's heartbeat. Nothing stored changes, so the floors that the last release wrote are read in the new way too.

The first idea was to keep blank only what had been blank. But an overruled replica knows as little of the new lineage as an empty one, and is a voter there only if its disk was put back. So it is blank as well. The exception is a replica that has only missed the birth of a split's child: it is a member that has forgotten nothing, and would otherwise stop the child beside one wiped disk.

**Test.** `TestWipedFormerMembersElectNobodyInALineage` and `TestTwoEmptyDisksWaitInALineage`, on restored and on forced groups. `TestAMissedBirthBesideAWipedDiskElectsInALineage` guards the exception, and `TestRandomFaults/restored` gives restored groups the random faults.
