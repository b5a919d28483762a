# Two restores of one backup chose the same era

**Found** by a model that tested the operator's tools on fad90bec.

**How it showed.** Monday's backup was restored, and backed up as Tuesday's. Monday's was restored again, and a forwarder went on there. A restore of Tuesday's then said that the table lacked 31 trillion readings. With `--accept-repeats` the forwarder's cursor was refused for good.

**Cause.** A restore told histories apart by their eras alone, and these two differed only in their salts.

**Fix.** It asks the feed's numbering whether it shares a witness's offsets. Those that it does not share have their counters closed, on whichever side of the backup's end they lie, and their cursors get a fork in the order of the bases.
The search for the witness's last reading of the backup also took the offset of a lost reading for the one after the fork, and so would have skipped one. It now needs the very offset.

**Test.** `TestTwoRestoresOfOneBackupAreToldApart` with PostgreSQL, and `TestACursorOfAnotherHistoryInTheBackupsOwnEraGoesOn`.

**The count.** It was still wrong if the other salt was only a little above the backup's, or if the witness had readings of both histories. Readings are now counted by their bases, and not by their eras. `TestMissingReadingsShowEvenWhereOffsetsJump` has cases for that.
A witness that has also lost the very first reading of the second history is rightly refused, though with too high a count.
