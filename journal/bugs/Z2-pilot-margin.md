# `TestAPilotForetellsTheGain` could fail by chance

**Who found it.** Checks of 94be405, by models, noted its thin margin.

**How it showed.** Five runs gave `lean` 78.3 to 79.7%, against a truth of 81.8 and a limit of 4 points. With that spread, a few runs in a hundred would fail.

**The cause.** The pilot is about 2 points low on such a fleet, as its manual says. The test's truth is itself a draw, 0.9 above the mean of three other seeds'. The rest was left to chance: the pilot lends damage in the order in which readings arrived, so on a real cluster the same seed draws afresh each time.

**The fix.** The test holds the mean of three draws to the same limits, and the draws must agree within 4 points. That leaves over three standard deviations, and costs two more replays. Ordering the readings by their bytes would not fix the draw, since the grouping of a few copies depends on timing too.
