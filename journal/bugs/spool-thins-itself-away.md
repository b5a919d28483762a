# A spool above its limit gave up a segment's reports each second

**What happened.** The agent sets its spool's limit each second, and never below what the spool holds. The allowance is below that after another program has
taken the free disk, or after `--spool-mb` was lowered. Then a new report thinned a segment, the next limit took the freed room away, and the next report thinned another.
In the test, 200 new reports cost 1,390 stored ones. It was found by reading, and shown in the package's test only.

**The fix.** The limit stays at the size at which the spool was thinned, and falls as segments are deleted. `TestRoomThatReportsWereGivenUpForIsKeptForNewOnes` failed before.
