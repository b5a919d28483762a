# Late keys miss an old copy whose address is damaged

**Found** by the model that built [the second pass](../second-pass.md). It is what remains of `L10-unsure-repair-before-keys`.

**How it shows.** Of 24 lone copies with damaged addresses, whose repair was too unsure to be kept, all were recovered when the keys came at once. None was after 5 s of other traffic at 1,500 readings a second.

**The cause.** Such a copy lies in any shard, under an address that is nobody's. Only its repair ties it to the keys. So a pass searches only the newest verdicts whatever their addresses, and more of them for a larger import.

**Why it is open.** To search all of a day's unexplained reports takes about 23 core-hours at 27M meters, by the scorer's 43 µs each, and every single put would call for that. One such pass a day, or one whenever it is cheap, would end it, and was not built.

**The test.** `simulation.TestKeysFindALoneCopyWithADamagedAddress` passes for recent copies, and is the expected failure for older ones.
