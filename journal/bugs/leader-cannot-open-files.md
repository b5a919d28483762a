# A leader that could not open its feeds went on leading

**Found** by the simulation (`TestSingleFaults`, seed 73070733 on 4a60c31f).

**How it showed.** Half of a node's opens failed for want of descriptors, and a kept frame came 12.8 s after its keys. With all of them failing, a returning node got no snapshot.

**Cause.** A file that cannot be opened is no damage, and only damage or a hung read made a node unfit.

**Fix.** A feed notes each refused read or write, and the node repeats the read five times a second. Once that has gone on for 1 s, the node alerts and is unfit, until 2 s pass without a refusal.
A node hands over only to a fit one, so nodes that share a limit keep their leaders. A read of the log that hangs now raises the same alert as one of a feed.

**Tests.** `TestANodeThatCannotOpenItsFeedsStopsLeading`, `TestNodesThatAreAllRefusedTheirFeedsKeepALeader` and `TestAHungReadOfTheLogRaisesAnAlert`.
