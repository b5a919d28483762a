# An accepted loss went on from the survivor with holes

**Found** as a lead by a model that tested the store. Another model staged it on 03077ee7.

**How it showed.** A node had a hole in a feed, and kept its log for a sound node that was away. The third was lost. After `accept-loss` both survivors had the hole, and the readings were gone for good.

**Cause.** The survivor with the longest log went on, and the other was rebuilt from its snapshot.

**Fix.** A survivor that is damaged offers its log, as one with a gap does. A sound one fetches it, and wins the tie. They still compare the logs that they really have, so a fetch that fails loses no entry: the damaged one goes on after 30 s.
It knows of no damage until it has loaded, so it waits for that, and then has the survivors compare again.

Having the damaged one claim a shorter log would be simpler. But a survivor with a gap, or one that failed to fetch, would then win and drop acknowledged entries.

**Cost.** The group waits for the fetch. A node of 94be405 would not fetch, so the rule holds from level 4 on, and `L12` covers the time before.
If [both survivors are damaged](both-survivors-damaged.md), the best log wins as before. Damage that nobody has found yet cannot count. That is a second bad disk, and the other survivor's copy is then in `replicas/set-aside/`.

**Tests.** `TestAnAcceptedLossGoesOnFromTheSoundSurvivor`, `TestAnAcceptedLossKeepsADamagedLogThatCannotBeFetched`, and `TestAnAcceptedLossKeepsTheReadingsThatOneSurvivorLacks` on whole nodes.
