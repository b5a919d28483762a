# round-crowds-out-saved-joins

A tester, a model, found this by reading the fix of `restart-forgets-a-rounds-sessions`. It was in no release, and was not shown on the real programs.

**Cause.** A start kept the last 500,000 saved answers, since the announced joins can be no more. A round's answers now came on top of those.
So after an outage that had filled the backlog, a restart dropped as many of the oldest answers as the round had saved, although the cluster lacked them.

**Fix.** `perhapsUnstored` counts each errand's answers apart.

**Test.** `TestARoundsSavedAnswersTakeNoRoomFromTheJoins`.
