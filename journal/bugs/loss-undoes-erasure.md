# The steps after an accepted loss left erasures undone

**Who found it.** A tester, which was a model, found it while it tested the operator's tools among the fixes after 94be405.

**How it showed.** Meters were erased and removed while one node was down. The other two were lost, and the operator followed the manual. The meters' old readings were served again, and new ones were delivered.

**The cause.** Those writes were lost, which is what the operator had accepted. But the command and the manual said to repeat only what was done with another credential file, and only revocations and removals of nodes are noted beside that.

**The fix.** Both now say to repeat removals and erasures of meters from the admin log, as after a restore. The command says so whichever groups it restarts. It does not repeat them itself: a meter may have been registered again since, and a second erasure would withhold its new readings.

**The test.** The test of `accept-loss` in `test/commands/nodes_test.go` requires the advice.
