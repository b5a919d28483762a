# Accepting a gap stopped storage for good

**Found** by a tester, which was a model, while it tested the clients and forwarders on 001dc447.

**How it showed.** The forwarder's name had been removed, and began again behind the table's last rows. Once the cursors were deleted, every transaction failed on a duplicate key.

**Cause.** A deleted cursor never began beyond what its name had confirmed. That kept another cluster's rows from standing for this one's readings.

**Fix.** It begins after the rows if the table has the first or the last of the readings in between, with the same time and meter.

**Test.** `TestDeletedCursorsBeginAfterRowsThatTheNameHasNotConfirmed`.
