# A waiting shard held up the backlog of the others

**Found by** a model that tested the clients and the station agent on 94be405.

**How it showed.** With 6 of 20 shards waiting, about 6,100 of the other shards' 8,400 readings never left the spool.

**Cause.** Backlog was never withdrawn, so refused reports filled all 1,024 places.

**Fix.** When the places are full, backlog that has been refused for 3 s returns to the spool, and its segment goes behind the others. Once only such segments are left they take turns every 15 s, so that one shard's return is noticed while another still waits.
A plain time limit was rejected: it would also churn the spool in an outage, and on a thin uplink.

**Tests.** `TestTheBacklogOfAWaitingShardHoldsUpNoOther` in `internal/station`.

**Cost.** The waiting shard's backlog no longer comes oldest first.
