# Spooled copies of one transmission do not meet after an outage

**Who found it.** A tester, which was a model, found it on real processes of 03077ee7, while it tested the clients and forwarders.

**How it shows.** Of 50 readings that needed two gateways' copies, all were recovered live, and none after an outage in which one gateway had spooled 20,000 reports more.

**The cause.** Each agent sends 500 reports of backlog a second, so each passes through the outage at its own speed. A shard holds a damaged copy for 30 s from its arrival.

**What was tried.** We made every agent pass through its backlog at ten times the speed at which it was heard. The staged copies then met, and two tests that expect a small backlog at once failed.
By its arithmetic, the quietest station would need 17 hours for a week's backlog, even if it alone was cut off. It would not help gateways with over 50 reports a second, or links that return at different times. We did not keep it.

We then let the search's index keep copies for an hour while it has room, which delays no verdict. The trial did so for every copy, as a rule for backlog alone would if all were backlog.
On three staged nodes with 80 MB each, two copies that came five minutes apart were merged with 60,000 other unexplained copies between them, and not with 240,000. So this would help a small cluster, and not a large one after a general outage.
It also undid an erasure. A copy that was acknowledged before its meter was erased helped to give a reading four minutes after that, once the meter was registered again and the second copy came. Without the change, nothing was delivered.
We did not keep it. A longer wait first needs erasures to reach every node's index.

**The test.** The bug is open, and `station.TestSpooledCopiesOfOneTransmissionArriveTogether` is the expected failure.

**Fixed** at level 5 by [the second pass](../second-pass.md). The old test demanded that two agents, which know nothing of each other, deliver their copies within 30 s. `simulation.TestSpooledCopiesOfOneTransmissionMeet` replaces it, and demands the readings.
