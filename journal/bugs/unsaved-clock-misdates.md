# Reports were misdated while the clock's file could not be saved

**Who found it.** A tester, which was a model, suspected it from reading the agent among the fixes after 94be405.

**How it showed.** In a test, the file could not be replaced, as on a nearly full disk, while the clock jumped and the agent restarted within one boot. Reports were dated days off.

**The cause.** Nothing on the disk said by which clock the segments of that time were dated.

**The fix.** While the file is unsaved, each new segment gets an empty file whose name has the boot and when it began. That needs no block of data, so a disk that takes the segment takes it too, unless it is on its last inode. These tags go at the next save, or after their segments, and 94be405 ignores them. A reboot before any save is still [as if the clock had stayed wrong](U15-gateway-clock.md).

**The test.** `spool.TestAClockThatCannotBeSavedMisdatesNothingWithinOneBoot`.
