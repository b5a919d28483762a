# Two waits with a majority up

**Who found them.** They were documented exceptions, and a model listed them while it read the manual at 94be405.

**How they show.** Shards wait without limit if a machine reboots while no other node can confirm its disk (T1), or if a second node is lost after a first has lost its vote (T2).

**Why they stay.** [demotion](../demotion.md) shows that the two survivors see exactly what they would if one had a restored disk, and the missing node held the only copy of some writes. Going on would trade a wait for a silent loss. A review by another model confirmed the proof.

**The tests.** `TestTwoOfThreeServeAfterAPowerCut` and `TestANodeThatWasLongAwayStandsInAtOnce`, in `internal/replica/simulation`, are expected failures.
