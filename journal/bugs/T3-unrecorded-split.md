# A returning node could not stand in while a split was unrecorded (T3)

**Found** by the release checks of 94be405, whose testers were models. A model staged it on 03077ee7.

**How it showed.** A node missed a split, and the metadata group was down from then on. The node returned as another was lost, and the children waited for the lost one.

**Cause.** A parent orders no skip and holds its snapshot back while a child may never have had a leader. It went by the topology and by who led at that moment, so it began to hold back again when the children lost their leaders.

**A wrong guess.** Allowing the skip in any parent cannot help, and the children's checkpoints need not be sent first. A split begins only with three ready replicas, and two of them elect at once. So it lasts through a long absence only if nobody can record it.

**Fix.** The parent also looks at its own node's replicas of the children. One that has committed an entry after its birth is on a majority of the disks, which is all that the topology's record would say. That holds across a restart.

**Cost.** None.

**Test.** `TestANodeStandsInAtOnceThoughItsSplitIsNotRecorded`.
