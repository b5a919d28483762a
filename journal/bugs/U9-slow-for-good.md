# After one long sync, a quiet node called its disk slow for good (U9)

**Found** by seed 30673021 of the simulation's overlapping faults, and traced again on 94be405.

**How it showed.** A full disk stalled one write across a leap of eight days. The average of the syncs was still 610 s when the cluster fell quiet, and the node sent its readers elsewhere from then on.

**Cause.** Only a new sync moved the average, and an idle log has none.

**Fix.** One stall counts as 16 s at most. While the average is slow and the log is idle, the log writes and syncs one byte past its end every 2 s, and that counts for a quarter.

**A wrong guess.** I first let the average fade with idle time. `TestSlowDiskTakesNoMoreLogThanAStartCanRead` then failed: a slow follower that stands aside writes nothing, so it soon took itself for sound.

**Test.** `TestAQuietLogIsSlowForJustAsLongAsItsDisk`.
