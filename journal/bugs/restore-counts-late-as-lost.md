# A restore counted late readings as lost

**Found** by a model that tested the operator's tools on 94be405.

**How it showed.** After the backup, 400 readings came behind a later one, and reached the table. After `restore --postgres`, `report` said that 400 were lost.

**Cause.** Closing a witnessed counter counted those that it passed, and took none back when the witness had them too.

**Fix.** A witnessed counter below the session's next now takes its loss back, as a late reading does.

**Test.** `TestARestoreCountsNoLateReadingAsLost`.
