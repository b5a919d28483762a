# A rehearsal overruled the real restore

**Found** by a model that tested the operator's tools on 94be405.

**How it showed.** A real restore was installed, machine by machine, where a rehearsal still ran. About half of the shards ended with the rehearsal's old state:
460 of 1,200 unconfirmed readings were gone, and the table got 690 twice. One machine that started on the rehearsal's data directory did the same.

**Cause.** Every restore of a backup had the same cluster name and the same ids, so their nodes took each other for peers. Each shard's lineages differed only by a random salt, and the higher won.

**Fix.** A restore is now named by its time. The topology has that as a revocation of `node:*`, and the nodes' certificates have it in their subject. A node refuses a certificate of another restore,
and does not start if its credential and its data are of different ones. `cluster add`, `replace`, `renew` and `backup` carry the name on. It needs no level, since an older release keeps the revocation and ignores both.

| also considered | why not |
|---|---|
| New ids for each restore | The manual promises that they begin at 101, and users' scripts go by that |
| Only revoking by time of issue | A renewal escapes it, the earlier nodes would still accept the later ones, and it cannot tell that a data directory is the rehearsal's |

**Left.** Two restores that 94be405 made still accept each other. `credential issue node` asks no cluster, so its certificate names no restore and is judged by its time of issue alone, until it is renewed.
Two restores that are run side by side in the same second get the same name.

**Tests.** `TestTheNodesOfTwoRestoresRefuseEachOther`, `TestARestoreBarsEveryEarlierNodeAndNoLaterOne` and `TestARenewedNodeStaysInItsRestore`.
