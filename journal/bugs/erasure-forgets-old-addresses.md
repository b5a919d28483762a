# An erasure missed a meter's oldest addresses

**Who found it.** A tester, which was a model, showed it on real processes of 94be405, while it tested the meters' state machine.

**How it showed.** A meter with six sessions was removed, added again and erased. The reports at its two oldest addresses were still served.

**The cause.** The directory kept only four struck listings of a meter that was added again.

**The fix.** At level 4 it keeps each until its session's row is freed, and lists a session once however often it is removed.

**The test.** `registry.TestAnErasureNamesEveryAddressThatIsStillKnown`. `TestRepeatingACallThatFailedHalfwayCompletesIt` now expects every session to be listed.
