# `status` and a meter's history went on telling of trouble that had been mended

**Found** by models that used release 0.7. A report gets one verdict, and a kept frame or a second pass gives its reading later with no second one. Three answers read those verdicts as final, and a fourth took a rate for a forecast.

| what it said | cause | fix |
|---|---|---|
| "None of these is delivered", for ten minutes after late keys had delivered them all. | The trend was the growth of the verdicts by reason. | `trend.Setbacks` has the window's unverified frames by a hash of their bytes, and a delivery takes back the verdicts of all its copies. It [samples](backlog-hides-new-losses.md) as it does for gaps. |
| A history listed as failed the copies that gave its readings. | It listed every verdict with a reason. | A copy whose bytes are in a reading's evidence is listed with that reading. A replay's `counter_used` stays a failure. |
| "Losing data" while a backlog was being repaired. | A gap was excused only while a tenth of the stations were sending. But one station's long backlog can explain it, and second passes come later. | Fewer stations excuse as many readings as their spools may hold. And while a pass is owed, a backlog came within the window, and there are enough unexplained damaged copies to fill the gaps, the problem is `backlog`. |
| A healthy cluster risked 0.0012 wrong deliveries a year. | Ten minutes of a storm, paid from savings, were extended to a year. | The text gives the risk that has been taken, the time, and the cap. The JSON keeps the rates beside them. |

**Also considered.** Subtracting the window's delivered kept frames from its verdicts needs no table. But frames are not reports, they have no reason, and an import that delivers yesterday's frames would hide today's wrong keys.
Any owed pass could have excused a loss, but a large cluster nearly always owes a sweep.

The history's first fix compared only bytes, and passed its own test. On real nodes it changed nothing, since a clean reading keeps its report without the frame. So the kept copy is found by its station, id and time, and gives the bytes.

The third row's causes come from reading. Three tries on real nodes, with 18,000 frames that needed a late second copy, never showed it, since the second pass kept up with the stations. So it is tested only on made-up statuses.

**Tests.** `TestAFleetIsImportedAfterItsFramesWithNoCounters` on real nodes, `TestLateKeysTakeBackTheirOwnReportsInTheTrend`, `TestCopiesThatGaveAReadingLaterHaveNotFailed`, `TestTrafficProblems` and `TestAStormIsNotTakenForAYear`.
