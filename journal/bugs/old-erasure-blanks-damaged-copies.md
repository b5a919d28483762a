# At an erased meter's address, an unexplained report whose time is a guess is destroyed for good

**Found** by a model, as a tester of release 0.6.

**What it takes.** One ordinary fault, at any time after the erasure. A gateway reboots while it holds damaged copies, and their siblings come later.

**How it showed.** The meter is registered again, and has delivered lower counters since. Yet its copies are stored without their frames and get no verdict that is served, so the second pass recovers nothing. By the code, the same befalls any other meter that is ever given that address.

**Cause.** `blank` cleared the frame of each unexplained report that a mark covered, and a mark covers every guess.

**Fix.** While a session has had that address since the erasure, such a report keeps its frame for second passes, and the marks judge it when it is rebuilt. Its own verdict is still not served: damage scrambles a tagged frame's counter, so nothing shows that it is not the erased customer's. [The design](../dated-erasures.md) has the costs.

**Tests.** `registry.TestTheModelOfErasureHoldsInTheStoriesThatBrokeIt`, which has its story, and `shard.TestASecondPassRepairsAGuessAtTheAddressOfAMeterThatHasReturned`. The tester's script is `TestFinds/old-erasure-blanks-damaged-copies` in `experiments/finds`.
