# A suspended machine that resumed after its node had run elsewhere elected a leader

**Found** by a model, as a tester of layouts.

**How it showed.** The old process and a node that was behind elected leaders, and 10,000 of 15,000 acknowledged readings were gone. In the simulation the old process also panicked in Raft, at a heartbeat's commit index.

**Cause.** Only marks were judged by the roster. A process that was trusted stayed so.

**Fix.** A replica that hears of a later life of its node starts over as a suspect (`consensus/outlived.go`). [Who may vote](../who-may-vote.md) has the argument, its limits, and what else was tried.

**Cost.** One more election, if a late message makes a candidate name a life that has ended on another machine.

**Left.** A machine that is rolled back with its memory has no later life for a roster to name. The guarantee still excludes that.

**Tests.** `replica/simulation`: `TestAThawedProcessElectsNobody`, `TestAThawedProcessCatchesUp` and `TestRandomFaultsAndAThaw`.
