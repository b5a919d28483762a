# Two standbys that started about 0.6 s apart could both begin

**Found** by a model, as a tester.

**How it showed.** Both began in 5 of 12 starts. One run left 3,256 readings of a backlog in doubt.

**Cause.** `vacancyWatch.look` counted each one's turn from its own start, so the turn that its id gave could cancel the gap between the starts.

**Fix.** A standby that has not seen a forwarder go counts from when the latest standby ahead of it appeared. One that saw it go does not, so a supervisor that restarts a killed forwarder delays no takeover.

**Cost.** The first of several new standbys can begin up to 3 s later.

**Test.** `forward.TestTheTurnsOfTwoNewStandbysNeverFallTogether`, and `TestFinds/standbys-begin-together`.
