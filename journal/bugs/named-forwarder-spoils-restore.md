# A running forwarder with a name made a restored table lose readings

**Who found it.** A tester, which was a model, showed it on real processes of fad90bec, while it tested the fixes of the forwarders.

**How it showed.** The database was dropped and restored under `forward postgres --name`. The table then lacked all between its backup and the drop, and nothing said so. 94be405 did not have this bug.

**The cause.** [An earlier fix](running-forwarder-spoils-restore.md) made new cursors begin where the name had confirmed, and guarded only the default name, and only a missing table.

**The fix.** A process that has had cursors in a store never makes them again. It waits, and says why. It does not exit, since a supervisor would start it again as a new one. An emptied table is now guarded like a missing one, and a new table under a used name is logged.

**The test.** `TestARunningForwarderWaitsForItsTablesToBeRestored`.

**What the first form broke.** It let [a copied table share the default name](copied-table-shares-default-name.md), made [that name's forwarder exit](default-forwarder-exits-in-restore.md), and made [Kafka's wait for good](kafka-first-commit-wedges.md).
