# A copy that looked foreign did not follow its gatherer

**Found** by a model, by reading the fix for [busy-failover-loses-repairs](busy-failover-loses-repairs.md). Another confirmed it in the simulation.

**How it showed.** Each of 24 frames had a first copy with a damaged end and address. One of three nodes was killed 1 s later, and the siblings came 0.5 s after that.
In 7 of 9 runs, 1 to 8 frames got no reading. With no kill, all did in 20 of 20.

**Cause.** A calm pool looks at its strays every 400 ms, and sends them again if their gatherer has changed. It looked only once at one that looks foreign, and a death moves most channels.

**Fix.** A calm pool treats those like the others, while its queue of strays is under half full (`core/search/strays.go`). So noise cannot take the others' places. They still make no second pass owed.

**Cost.** A calm pool looks at such a copy up to eight more times, and sends it once more after a change of the ways. Under heavy noise, that [cost no CPU that could be measured](../runs/check-of-forks-passes-and-passwords-0.7.md).

**Limit.** Such copies travel only while there is CPU and room to spare, as docs/repair.md says. That holds for their second journey too.

**Wrong guesses.** A copy that shows a meter's address never looks foreign in a small fleet, so the first test showed nothing. The second lost readings with no kill, since some copies failed over half of their checks, and those never travel.

**Test.** The simulation's `TestCopiesThatLookForeignFollowTheirGatherer` passes in 60 of 60 runs with the fix.
