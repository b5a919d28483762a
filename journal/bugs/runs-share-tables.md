# A simulated run depended on the runs before it

**Who found it.** A model traced the overlapping seed 73040842, which had failed once on bb23cacf and then passed a dozen times.

**How it showed.** On that commit the seed passes as a process's first run, and fails as its second and third. On 8a898b7b, 220 runs were each made twice, with every event and random number compared, and one pair differed.

**The cause.** A leader takes nothing for noise until the solver's tables for its length have been built. The tables belong to the process, which all simulated clusters share. So a run with a second reading length depended on whether another run had built them yet, and on many cores that was a race.
A real node is not affected: a frame that is not taken for noise is merely searched.

**The fix.** A run builds the tables of its lengths before it begins.

**The test.** `TestSameSeedGivesSameRun` compares only a few pairs, and cannot be the first to run. So the comparison was repeated by hand: the pair that differed now agrees, as do 250 others.
