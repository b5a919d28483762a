# A cluster that had lost its whole metadata group could not be mended

**Found** by a model that tested the operator's tools on 94be405.

**How it showed.** Six nodes lost the three that held that group. `accept-loss` said that no group was waiting, and every `replace` failed.

**Cause.** Only groups with a replica in reach were listed. A lost shard gets new replicas from the metadata group, but nothing did that for the group itself.

**Fix.** `accept-loss` lists it. The node that takes the call places it on nodes that answer, in a topology of a much higher version, and then restarts it from those empty replicas. Its only state is the topology, which every node has.
A shard with no replica in reach is listed too, and the command waits until it has been given empty ones. Without that, `replace` refused to go on until a second `accept-loss`, for a shard that the first had not mentioned.
A node that a lone voter brings in now always joins that group, whichever node it replaces.

**Test.** `TestALostMetadataGroupBeginsAgain`.
