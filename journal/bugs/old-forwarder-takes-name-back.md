# A replaced forwarder ended its successor when its broker came back

**Found** by a tester, which was a model, while it tested the forwarders on 94be405.

**How it showed.** The successor exited with code 4, and all later readings went to the old broker.

**Cause.** The old one registered anew after each failure, and so drew a higher holder number.

**Fix.** It registers once, at its start, even if its target is down. Each later `Run` raises only the random low bits of that number, which fences its own late calls and stays below any later holder's.

**Test.** `TestAHolderThatRunsAgainTakesNothingFromALaterOne` and `TestAForwarderThatLosesItsBrokerGivesBackTheUnsentAndCanBeReplaced`.
