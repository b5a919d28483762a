# A cluster that had lost its whole metadata group could not be mended

**Found** by a model that tested the operator's tools on 94be405.

**How it showed.** Six nodes lost the three that held that group. `accept-loss` said that no group was waiting, and every `replace` failed.

**Cause.** Only groups with a replica in reach were listed. A lost shard gets new replicas from the metadata group, but nothing did that for the group itself.

**Fix.** `accept-loss` lists it. The node that takes the call places it on nodes that answer, in a topology of a much higher version, and then restarts it from those empty replicas. Its only state is the topology, which every node has.
A node that a lone voter brings in now always joins that group, whichever node it replaces.

**Test.** `TestALostMetadataGroupBeginsAgain`.
