# A restored cluster repaired other `plain` frames than the lost one had

**Who found it.** A tester, which was a model, showed it on real processes of db888d70.

**How it showed.** One table lagged while a storm damaged unmodified meters' frames. After the restore it lacked 89 to 195 readings that the other table had, although every copy was sent again.

**The cause.** The copies were searched afresh, and the risk budget paid for other trials. The restore knew of each reading, and kept nothing of its frame.

**The fix.** Tables and topics have the rebuilt frame and its copies as evidence. `restore` makes that a kept frame, for each reading that some consumer may lack. The shard checks its tag as it does any kept frame's, so a changed row makes no reading, and a match costs no risk. This changes only a restored shard's first state, so it needs no new level.
A shard that is shut now tries no kept frame. Otherwise such a reading could reach a consumer before the operator had repeated its meter's erasure.

**What else was considered.** A lower price for resent copies would raise the risk, and still not repeat the same draws. Writing the reading straight into the feed would trust the table, and lacks the keys of a session that is newer than the backup.

**The cost.** `restore` reads the evidence too, and holds up to 64 MB of it for a shard. Past that, frames are left to the search as before, and tagged ones give way at half. A kept frame's reports have lost their ids and `tmst`, and all have the reading's time. After a restore or an accepted loss, kept frames are delivered at the opening, and no longer at the import.

**What remains.** A reading that no named table or topic has is still searched afresh: see `unstored-repair-is-lost.md`.

**The test.** `TestARepairedReadingComesAgainWithoutItsCopies`, `TestEvidenceThatHasBeenChangedMakesNoReading`, `TestNoKeptFrameIsTriedWhileTheShardIsShut`, and the script of this name.
