# A partial check of the replicated core

The tester was a model that wrote none of the code. It ran no Go test, and tried no new fault.

## Changed tests, judged by their diffs

- `TestATroubledMeterIsNamedUntilItsTroubleIsOver` is stricter: it has one more case.
- `TestABackupOfLostReadings…` also empties the logs. Its assertions are the same.
- `TestEachFrameGoesItsWay` waits for four frames, not one, and compares the same list. It no longer demands that they come together.
- `TestOneBurstListsWhatPlainEliminationDoes` draws more cases under `-short`, with the same floor.
- The loss and restore tests only gain a step that admits. The topology's test doubts stations and lost nodes, as the manual now says.
- `excuseIfBackdated` is stricter: its allowance of 8 s is gone.
- Intake's test of guessed times only cuts off the new dating.
- The mesh test's tap skips the clocks by their length alone, so it would miss another message of that length.

## What found nothing

- Thirteen scripts that restore or accept a loss pass on real processes, once each.
- Reading showed no fault in the short forms of rings and ledgers, their images and splits, the owner of the rows, or the admitting of credentials.
