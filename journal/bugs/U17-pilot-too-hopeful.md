# The pilot is too hopeful in a storm that destroys frames whole

**Who found it.** The pilot's own trials. A model listed it among the known bugs of 94be405.

**How it showed.** Its estimate is up to 8.4 points too high, though its range holds the truth.

**The cause.** The readings that nothing could recover look like noise, so they are missing from the sample.

**What was tried.** [shadow-pilot](../shadow-pilot.md) records the attempt to count each fragment, which was 14 points too low. A second attempt counted the weak copies of no meter as lost readings in the estimate, as the range's low end does.
These are from `TestAccuracy` on seed 55, as pilot / truth:

| fleet | `lean` | `spread` | `strong` | `full` |
|---|---|---|---|---|
| `weak-bursts/storm/gas` | 46.3 / 50.8 | 44.8 / 49.0 | 55.1 / 65.0 | 57.9 / 64.6 |
| `weak-bursts/normal/water/weak/noise` | 76.2 / 86.5 | 69.3 / 78.8 | 80.2 / 92.2 | 76.4 / 87.4 |

The storm is then as wrong in the other direction, and an ordinary day with noise is 10 to 12 points too low. So it was taken out again.

**Why no estimate is right in both.** A copy with every byte destroyed is random bytes. Take a storm with such readings, and a second history in which nobody hears them, but noise gives the same reports.
The feeds and the gaps in the counters are the same. Yet those readings are heard and lost in the first alone, so the true shares differ by all that they weigh. Only a range can hold both, and the pilot's does.

**The test.** `pilot_test.TestThePilotIsNotTooHopefulWhereAStormDestroysFramesWhole` is an expected failure.

**How it ended.** Where unrecognisable frames may add 0.5% or more to the lost readings, the report gives the range and no single value. The test now demands that any value shown is within 2 points, as before, and also that the range holds the truth.
