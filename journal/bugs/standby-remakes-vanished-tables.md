# A standby made new tables while the database was being restored

**Found** by a tester, which was a model, on db888d70.

**How it showed.** The table lacked the 1,000 readings between the dump and the loss, and the cluster counted none as unconfirmed.

**Cause.** Only a turn that had opened the store itself waited for vanished cursors. A takeover counted as a first start. Kafka had the same hole, as its test shows without the fix.

**Fix.** A standby that has seen a forwarder of its name run, or has run itself, makes no cursors once the name has confirmed readings.

**Also considered.** No standby might ever make cursors for a name in use. But the manual has every forwarder run with `--standby`, so none could then accept a gap or begin a new table.

**Cost.** For those two steps, the operator must stop all forwarders of the name before starting one. The log says so.

**Tests.** `TestAStandbyWaitsForVanishedTablesToBeRestored` and `TestAStandbyWaitsForVanishedCursorsInKafkaUntilAllAreStartedAgain`.
