# A forwarder with the default name exited while its database was restored

**Who found it.** A tester, which was a model, showed it on real processes of 4e4662be, while it tested the fixes of the forwarders and the figures.

**How it showed.** The database was dropped and restored under a running forwarder, which said that the table was new, and exited.

**The cause.** [An earlier fix](named-forwarder-spoils-restore.md) refused a used default name before it asked whether this process had already had cursors.

**The fix.** The two checks changed places, so a process that has begun waits, whatever its name.

**The test.** `TestARunningForwarderMakesNoTablesInAnEmptiedDatabase`.
