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

**Open, as `unnamed-restores-mix`.** Nodes of two restores still accept each other if their certificates do not tell them apart. That is so if 94be405 made both restores, if the two ran side by side in one second,
or if both sides' credentials come from `credential issue node` and have not been renewed. That command has only the authority, which every restore shares, and must work while the cluster is down.
So the certificate that it makes for a rehearsal's node is like the one for a real node, which must be accepted, and no check of certificates can mend this. Naming the restore in the peers' protocol could mend that last case, and was not tried.
`TestTheNodesOfTwoRestoresRefuseEachOtherWithReissuedCredentials` shows it.

**Tests.** `TestTheNodesOfTwoRestoresRefuseEachOther`, `TestARestoreBarsEveryEarlierNodeAndNoLaterOne` and `TestARenewedNodeStaysInItsRestore`.
