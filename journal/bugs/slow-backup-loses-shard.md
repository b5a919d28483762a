# Nodes deleted replicas that still voted

**Found** by a model that tested replication and storage on 94be405.

**How it showed.** A backup ran over a slow link while two nodes were added and one was drained. Both followers of a shard deleted it, were filled again, and deleted it again. One lost disk
then took the shard, with 48,300 acknowledged readings.

**Cause.** The placer dropped replicas inside its only loop, and a drop waits for a backup's copy and for the deletes. The blocked node's groups went on claiming to be settled, by their old members, while its beacon
named the newest topology. The others paired the two, waited 2 s, and deleted.

**Fix.** A claim now only prompts a look. `steering.Dropper` asks each node of the placement for its status, and deletes only when all have said for 2 s that they are ready, that the voters are just the placement, that there is no learner,
and that they know of no damage. A replica that a leader still counts as a member is never dropped, nor one that is being copied. Drops have a task of their own, so the placer never waits for one.

Putting the topology's version in each claim was weighed. It needs a new field, which a leader of 94be405 would not send, and it says nothing of damage. Both releases answer the call for a status.

**Cost.** A moved replica stays for as long as one of its successors is down. A node of 94be405 keeps its own rule until it is upgraded.

**Test.** `TestSlowDeletesDropNoVoter` in the simulation, which fails on 94be405 in both of its seeds. `TestASlowBackupDropsNoVoter` has the other trigger.
