# An accepted loss gave up a sound survivor that was away or could not write

**Found** by a model that tested accepted losses on real processes, and by the one that fixed [a restart during the fetch](restarted-survivor-never-asked-again.md).

**How it showed.** A damaged survivor went on with its holes if the sound one was away for over 10 s, or had a full disk for 30 s.

**Cause.** The damaged one took silence to mean that there was no sound survivor, and a pause in the fetching to mean that its log could not be fetched.

**Fix.** It remembers which survivor it waits for. If that one is silent for 10 s, the Force ends undone, as it does when a survivor with a gap fails. The 30 s do not run while that one says that its disk takes no writes.

**Cost.** The group waits until the operator frees the disk, or runs the command again.

**Tests.** `TestAnAcceptedLossEndsIfTheSoundSurvivorFails` and `TestAnAcceptedLossWaitsForTheSoundSurvivorsDisk`. On real processes, the sound survivor went on after 14 s away, and after a full disk for 50 s. All 355,000 readings came, in one run of each.
