# Kept frames stood still for minutes after their keys had come (L7)

**Found** by the simulation, in single-fault seed 41000495 on 94be405. A model traced it.

**How it showed.** 14 readings had not come a minute after the load.

**Cause.** The guess was a pause that doubled to five minutes. The trace showed that the pause stayed at two seconds, and that the leader went round in a circle.
The address had 51 frames, which were looked at in two parts. Many had closed counters, so each far search found one that delivered nothing, and called for a Retry of 4,000 trials.
After nine of those the budget starved the first part, which began no search. The second part saw no search running, and threw away all that had been found. Two seconds later it all began again.
One line that keeps the finds of a postponed address made the seed pass on 94be405.

**Fix.** That line. The shared pause was a fault too: one starved address could delay the next page of any other by five minutes, and any settled address reset the pause of one that had to save up.
Each address now has its own pause, and pages have none. Overlapping seed 30598242 was not traced. Both seeds pass now, though the simulation has changed since, so that they may no longer draw the same runs.

**Test.** `TestWhatTheSearchesFoundOutlastsAStarvedRetry` stages the circle, and `TestAnAddressThatIsStarvedForLongDelaysNoOther` the pause.

**Overlapping seed 30598242 had the same cause.** It passes on ca0658d6, and still fails on 09e6d40 with its 66 frames. That one line, added to 09e6d40, makes it pass.
