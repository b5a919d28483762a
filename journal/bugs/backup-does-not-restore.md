# A backup that succeeded could not be restored

**Found** by a model that tested the operator's tools on 94be405.

**How it showed.** One node had a damaged feed file that it could not rewrite, and the other two were whole. `backup` failed once, succeeded at the second try, and replaced
the last good file. `restore` then refused the whole file. The same happened when the same blocks were damaged on all three nodes.

**Cause.** The export wrote zeros for any block that the last attempt at mending had left damaged, though that attempt fails just as well on a read-only file or a silent peer.
`restore` then copied the first replica to the others, and a feed refuses to send damage that it has not tried to mend.

**Fix.** The export no longer looks at the state of mending. It fetches a damaged block from the other replicas itself, and writes zeros only when every one of them has said
that it lacks the block. If one is silent, the backup fails and the old file stays. A backup with holes says so in a trailer. The command then warns, and moves the earlier file aside,
since that may be the last copy. `restore` passes holes on, so everything else comes back, also from a file that 94be405 wrote.

The suggestion to try another replica for the whole export was not taken: only the leader is sure to have all that was acknowledged, and two replicas may be damaged in different places.

**Cost.** While readings are lost and not yet skipped, each backup leaves one more file behind. A leader that still runs 94be405 exports as it did, with no trailer.

**Tests.** `TestAnExportKeepsDamageOnlyIfItIsNeededAndNoReplicaHasTheBlock`, which replaces a test that expected zeros after a peer had merely failed to answer,
and `TestABackupOfLostReadingsRestoresTheRestAndKeepsTheEarlierFile`.

**The script.** Its copy opens the restored cluster. Another model [judged that as strict](../runs/check-of-finds.md#the-adaptations).
