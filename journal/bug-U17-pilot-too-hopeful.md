# The pilot is too hopeful in a storm that destroys frames whole

**Who found it.** The pilot's own trials. A model listed it among the known bugs of 94be405.

**How it showed.** Its estimate is up to 8.4 points too high, though its range holds the truth.

**The cause.** The readings that nothing could recover look like noise, so they are missing from the sample.

**The fix.** None. [shadow-pilot](shadow-pilot.md) records the attempt to count each fragment, which was 14 points too low. Nothing else has been tried.

**The test.** `pilot_test.TestThePilotIsNotTooHopefulWhereAStormDestroysFramesWhole` is an expected failure.
