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

**Certificates were not enough.** Two restores that ran side by side had one name. And `credential issue node` has only the authority, which every restore shares, so its certificates name none.
A restore now also draws a random number, and a node that dials a peer gives the time and number from its own topology, as one more ALPN name. The peer refuses another restore's, and `status` has an alert.
94be405 ignores that name, and keeps the number as an unknown field. A caller that gives no name is judged by its certificate alone.

**Open, as `unnamed-restores-mix`.** Nodes of two restores still accept each other if 94be405 made both. Their data then differs only in the topology's version and in the random parts of the shards' lineages.
So does the data of one cluster that has accepted a loss on each side of a partition, and those nodes must rejoin. `TestTheNodesOfTwoRestoresByTheLastReleaseRefuseEachOther` shows it.

They also do if one still runs 94be405, and the certificates do not tell them apart. Its handshake is then that of a real node that has been rolled back, which must be accepted.
Likewise, a node whose topology file is corrupt has only its certificate to say which restore it belongs to.

**Tests.** Those in `test/commands/rehearsal_test.go` and `internal/server/restore_test.go`, `TestARestoreBarsEveryEarlierNodeAndNoLaterOne` and `TestARenewedNodeStaysInItsRestore`.

**Ending.** `cluster finalize` now [names](../named-histories.md) a restored cluster that has no name, and nodes of level 3 are no longer admitted. The time before that is `L12`.
The expected failure demanded a refusal between two handshakes that are the same, byte for byte. `TestAFinalUpgradeNamesARestoreThatHadNoName` replaces it, on real nodes.

**The script.** Its copy opens the restored cluster. Another model [judged that as strict](../runs/check-of-finds.md#the-adaptations).
