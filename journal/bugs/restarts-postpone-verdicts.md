# Rolling restarts put off the verdicts of a quiet shard

**Found** by a model that tested the core on 94be405.

**How it showed.** Nodes were restarted in turn, seconds apart. Damaged copies got no verdict until 4 s after the last restart.

**Cause.** A leader runs the shard's clock on from when the last entry arrived, and a new process knows only that this was before its start. A quiet leader wrote nothing until the copies were due.

**Fix.** A leader with held copies writes an entry that only has the time, if its log has had none for 0.5 s. That entry exists at every format level. A restart now costs the copies at most that half second and the election.

**Test.** `TestLeadersThatRestartInTurnGiveAVerdictInTime`.
