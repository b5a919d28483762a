# A second restore refused the cursors of readers that lagged

**Found** by a model that tested the operator's tools on 94be405.

**How it showed.** The same backup was restored twice. A reader that was behind the witness in the first restored cluster was refused for good.

**Cause.** The restore made a fork at the witness's exact cursor, and a lower cursor of that era belonged to no fork.

**Fix.** It makes a second fork well below the cursor, and does both for every era in which the witness has a reading, so a third restore knows the first one's cursors too.

**No promise is broken by what remains.** With no witness, a restore cannot know of an earlier one. It refuses that one's cursors, as the manual says of any cursor whose whole era was lost. The rare one that it takes is [L19](L19-cursor-of-another-history.md).

**Test.** `TestEveryCursorOfTheWitnessesErasGoesOnAfterARestore`.
