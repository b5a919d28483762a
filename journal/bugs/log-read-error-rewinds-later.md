# A passing read error made a node forget later writes

**Found** by a model that tested replication and storage on 94be405.

**How it showed.** Reads of one node's log failed during one start. The node caught up and looked healthy. After its next start and one lost disk elsewhere, 20,000 readings were gone.

**Cause.** A read error on a segment's header made the file a spare, with the header still in it, and the log began again at position 0. At the next start the old segments read well, and were replayed after the new ones.
A read error within a segment was likewise taken for its end.

**Fix.** Any read error fails `wal.Open`, so the node exits. A file whose header fails its checksum has that header cleared, durably, before anything else is written.

**Tests.** `TestAReadThatFailsIsNotTakenForTheEndOfTheLog` fails each read of a start in turn. `TestAFileThatWasTakenForASpareIsNeverReplayedAgain` has a header that reads well the second time.
