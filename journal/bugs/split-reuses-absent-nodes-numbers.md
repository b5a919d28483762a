# A split after an accepted loss reused the numbers of children that absent nodes held

**Who found it.** A tester, which was a model, showed it on real processes of b4bd3e35, while it tested the latest fixes.

**How it showed.** Three nodes split a shard and were lost. The others accepted that, and gave the same numbers to another shard's children. When the lost nodes returned, two groups shared each number, and nodes crashed.

**The cause.** The new children began in their parent's era, which was no later than the lost children's.

**The fix.** It is [the fix for the cursors of such children](reused-shard-number-skips-readings.md): after a loss, children begin in the newest era, so the returning replicas are set aside.

**The test.** `TestAfterALossEvenAnUnharmedShardsChildrenBeginInTheNewestEra`.
