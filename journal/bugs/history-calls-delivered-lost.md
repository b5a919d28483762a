# After a long backlog, a meter's history called its newest readings lost

**Who found it.** A tester, which was a model, showed it on real processes of 4e4662be, while it tested the fixes of the forwarders and the figures.

**How it showed.** Ten new readings were delivered, and then 8,999 older ones. In 5 to 11 of 20 calls, `meters history` called the ten lost. 94be405 did so too.

**The cause.** The search stopped at a count of records, though a backlog is stored after newer readings.

**The fix.** The search goes on through the period, for 3 s at most, and keeps the newest by their times.

**The test.** `TestASearchKeepsTheNewestInWhateverOrderTheyAreStored`.
