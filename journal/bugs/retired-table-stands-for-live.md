# A retired table stands for the live one

**Who found it.** A tester, which was a model, showed it on real processes of db888d70.

**How it showed.** `restore` read an earlier table of the same consumer name, and the live table got every reading since the backup twice.

**The cause.** It is that of [the standby that was behind](unapplied-standby-repeats-readings.md).

**The fix.** The live table's forwarder reads back its own rows. `restore` also [refuses a table that ends before the backup begins](table-older-than-backup.md), as a retired one soon does.

**The cost.** See those two.

**The test.** `TestATableGetsNoRepeatThoughTheRestoreReadACopyThatWasBehind`.
