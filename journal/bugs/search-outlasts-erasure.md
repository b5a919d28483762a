# A copy that the search had kept undid an erasure

**Found** by the [seventh release check](../runs/seventh-release-check.md), on real processes.

**How it showed.** A `plain` frame was heard 18 s before its meter's erasure. The meter was registered again, a backlog brought another damaged copy, and the reading was delivered.

**Cause.** The search keeps a copy for 30 s, and a referral began that time again. A shard took a copy that it no longer held to be at most `erased.CopiesLast` old, which is 15 s. So a search that a later copy set off after that passed as new, in any profile.
A backlog's copy is flagged, which usually hid this. But it counts only if it is among the frame's sources, and one that lacks the tag and is dated a second apart is not. A retransmission is not flagged at all.

**Options.** The figures are the checker's violations in the check's staged run, one run each. Without a fix, two runs had 42 and 28.

| option | violations | why not |
|---|---|---|
| Make `CopiesLast` 38 s. | Not built | Referrals pass any such bound, and a returning meter would lose repairs for as long. |
| Set `AfterErasure` if a copy is over 7 s old. | 0 | It misses frames that are kept, and referred copies. A returning meter loses such repairs for three days. |
| Flag the candidates' reports by their times of day, as a backlog's are. | 0 | It did nothing where the nodes' clocks disagreed: the staged simulation still delivered 8 of 12 erased frames. |
| Send each copy's time in the search with it. | 0 | It was chosen. |

**Fix.** Strays and candidates say for how many seconds each copy has been in the search, by monotonic clocks. If that outlasts the hold, the leader adds `CopiesLast` for the time outside the search, and writes no reading whose meter has been erased since.
Only the frame's own sources count. A frame that must be kept is kept as a second pass's is, so that the erasures cover it. No constant has to agree with the search's, and no rule of the log has changed.

**Cost.** A frame from the 15 s after its meter's erasure is not repaired from a copy that has waited for over 4 s, unless a second pass finds it. A node of release 0.5 sends no such times, so the fix is whole only when all nodes run 0.6. At level 5, [epochs](../erasure-epochs.md) have since ended that cost.

**Tests.** `shard.TestACopyThatTheSearchHasKeptSinceBeforeAnErasureGivesNoReading` and the two after it, and `simulation.TestACopyThatTheSearchStillHasUndoesNoErasure`.
