# A replica waited 20 s for a snapshot whose sender had lost its power

**Found** by seed 3 of `TestNoSnapshotPassesASplitThatOneDiskHas`, once [children had marks](T4-restart-at-split.md). The cause is in 94be405 too.

**How it showed.** Two shards had no leader for 20 s with all three nodes up, and verdicts were late.

**Cause.** A replica sends or takes one snapshot at a time. A peer that loses its power closes no connection, and each read and write had 20 s.

**Fix.** Either end closes a stream that has stood still for 2 to 4 s, if the peer is lost or the group has a newer term. Closing it at every new term would be simpler, but each election would then begin a long snapshot again.

**Test.** `TestASnapshotsSenderFallsSilent`.
