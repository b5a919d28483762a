# A backup began again for ever while the topology lacked a split

**Who found it.** A tester, which was a model, suspected it from reading the operator's tools among the fixes after 94be405.

**How it showed.** By reading only. While `status` tells of `split_lost`, a shard is sealed and the topology does not say so. The command would copy the earlier shards again and again, so a scheduled job never failed.

**The cause.** It took every sealed shard for a split that the next topology would show.

**The fix.** It fails after ten tries under one topology, and points to `status`. A backup without the children would lack their meters.

**The test.** `TestABackupBeginsAgainOnlyWhileTheTopologyMovesOn` in `cmd/reweave`.
