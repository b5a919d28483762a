# A meter whose frames waited for their AppSKey was no longer named

**How it showed.** `TestNoChangeOfKeysGarblesAFrameOfVersion2` failed once in CI, and then in 3 of 12 runs on an idle machine. `status` did not name the meter. No reading was lost.

**Causes.** A put of another session clears the name, and searches the kept frames again. A far counter needs two matching frames, but only frames that were new to the leader counted, so that search never named the meter again.
Replacing the session cleared the name too, though its frames still waited. Besides, the test ran while a new cluster balanced its leaders, and a new leader names a meter only at its next frame.

**Fix.** The leader remembers that two frames have matched, and a replacement does not end `key_in_doubt`. The test waits for the balance. That alone left 1 failure in 48 runs.

**Test.** `TestAMeterStaysNamedWhileItsFramesWaitThoughItGetsAnotherSession` failed for each of the first two causes.

**The last cause.** That story still gave no name in 4 of 57 runs on real nodes, and for a while the test sent a third frame. A log of the leader's steps then showed it in the 36th run.
The new session cleared the name, and only a search's first step brings a name back. When the put came while the search for the suspension was still running, there was no further first step.

So clearing the name and finding it again was the wrong design. A trouble now remembers each session by its ID, and `key_in_doubt` ends only when one of those has a reading or ends.
The memory of two matches is gone, and so is the third frame. The unit test looks at the name before any search has run, and failed for that.
