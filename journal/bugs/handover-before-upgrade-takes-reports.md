# Erasing a meter whose keys passed on below level 5 takes the heir's damaged reports

**Found** by a model, as a tester of release 0.6. It is open, and no fix has been tried yet.

**What it takes.** Rarer. An EUI is corrected at level 4, and the wrong one is erased at level 5 while a sibling of the heir's copies is still in a spool.

**How it showed.** The second pass recovers nothing for the heirs, with no split and within a minute of the handover.

**Cause, mostly from reading.** That handover ended no epoch, so `CoverUntil` in `shard/erased/epochs.go` finds none, and `withhold` covers the address up to the erasure.

**What would be right.** The rise to level 5 ends an epoch for earlier handovers, or the reports are divided by their times.

**Test.** `experiments/finds`: `TestFinds/handover-before-upgrade-takes-reports`, which is expected to fail.
