# `cluster replace` never ended if a sealed shard was lost and its child was not

**Found** by a model that tested the operator's tools on 03077ee7, as real processes.

**How it showed.** Three of four nodes were lost, with all of a sealed shard. After `accept-loss`, the first `replace` waited for ever for a child that had survived. Nothing more was lost.

**Cause.** A node starts a child beside an empty parent only if the child claims a leader, which a lone survivor does not. The parent stays empty until three nodes run and its loss is accepted.

**Fix.** The command counts such a child with its parent, among the groups that wait for the operator. So it ends, and the manual's next steps bring both back. The child takes no reports until then.
The rule for starting a child stays, since it keeps a child from having two empty replicas of three.

**Test.** `TestANewcomerDoesNotWaitForTheChildOfALostParent`.
