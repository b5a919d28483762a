# A rejoin's late keys moved other meters' losses to the wrong type and day

**Who found it.** A tester, which was a model, showed it on real processes of 4e4662be, while it tested the fixes of the forwarders and the figures.

**How it showed.** Water meters' keys came after midnight, with the network server's counter. They had lost nothing, but `report` gave them 137 of the gas meters' 150 losses.

**The cause.** Counters that a put had passed were all lost on the first reading's day, but each was taken back from its own day, and so from another type.

**The fix.** They count for the days on which they were due. The script passed even before the fix on the fixer's commit, so only the unit test was seen to fail.

**The test.** `TestCountersThatAPutPassedAreLostOnTheDaysTheyWereDue`.
