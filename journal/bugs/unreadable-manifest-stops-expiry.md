# One manifest that could not be fetched kept every old backup

**Who found it.** A model, as a tester of upgrades, by reading. A test of the package then showed it.

**How it showed.** With one old manifest that the place would not open, no backup was removed. So an erased meter's keys stayed beyond their day.

**The cause.** A round of expiry gave up at the first manifest that was neither missing nor damaged, and yet could not be read.

**The fix.** Such a backup does not count as a good one. It may still be the best, so it stays until a newer one with no holes has been read back. The others go as usual, and the round logs the error.

**The test.** `TestAManifestThatCannotBeFetchedKeepsNoOtherBackup`.
