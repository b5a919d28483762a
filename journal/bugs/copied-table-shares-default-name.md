# A copy of a table took the default name, and the first table lost readings

**Who found it.** A tester, which was a model, showed it on real processes of 4e4662be, while it tested the fixes of the forwarders and the figures.

**How it showed.** A second database had a dump of the readings, but no cursor table. Its forwarder ran under the default name and confirmed readings, so the first table lost 300 of 600.

**The cause.** [An earlier fix](named-forwarder-spoils-restore.md) checked the name only if the table had no rows.

**The fix.** The name is checked whenever the cursor table is missing.

**The test.** `TestACopyOfATableMayNotShareTheDefaultName`.
