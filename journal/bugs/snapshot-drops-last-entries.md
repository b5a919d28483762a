# A snapshot dropped entries that their replica could not apply

**Found** by a model, as it fixed [the loss of a whole log](snapshot-overwrites-good-log.md) that a tester had shown on 001dc447.

**How it showed.** The one feed that had some readings was damaged. Another replica had their entries, and gave them up for a snapshot with a hole.

**Cause.** It could not apply its last entries, which it did not know to be committed, nor those after a gap, for which it lacks the state.

**Fix, for the last entries.** Only the others can tell them from overruled ones, and they may have cut their logs. So each replica remembers where the last 1,024 terms ended, and a leader says so with a snapshot or a skip.
From level 4 on that list is in checkpoints. Before, it lasts as long as the process, and a leader of 94be405 has none.

**Fix, for those after a gap.** The node that is away has the state, and lacks only the entries. So a damaged replica keeps its log from the last entry that two whole replicas held, also across a restart.
The absent node gets them on its return, applies them, and mends the others. If it has been replaced meanwhile, it fetches them as a former member.

**Cost.** A checkpoint grows by a few bytes for each election. While a feed cannot be mended, a node's log grows to its limit of 600 MB once in each process.

**What stayed open.** That limit stands, as do the renewal of the log and the release of it on a full disk. If the sound node returns only after that, it gets a snapshot, and the readings are lost (`damage-after-gap-outlasts-log`).
Waiting was tried: a damaged leader filled no gap while a member was away. A lost node could then never be replaced in the staged runs, since a change of voters ends only once it is backed. All groups share the log, so it would also fill the disk.
A file of such entries beside the log would lift the limit of size. It was not built: it would hold erased meters' keys and frames for as long as the node is away, which is what the renewal is there to prevent.

**Tests.** `TestALogIsAppliedToItsVeryEnd`, `TestOverruledEntriesAreNotAppliedBeforeASnapshot`, `TestEntriesAfterAGapAreKeptForASoundReplica`, `TestAFormerMemberAppliesWhatDamagedMembersLack`,
and `TestReadingsAfterAGapAreMendedByTheNodeThatWasAway` on whole nodes. `TestEntriesAfterAGapOutlastTheLog` is the expected failure. Below level 4, the last entries come under `L12`, and `TestALogIsAppliedToItsVeryEndBeforeTheUpgradeIsFinal` is theirs.

**Ending.** `damage-after-gap-outlasts-log` is fixed. [No checkpoint passes such entries](../checkpoints-wait-for-backing.md), and the leader makes the damaged blocks again from its log. The log grows only while the gap is open, and not for the whole absence, as was feared above.
