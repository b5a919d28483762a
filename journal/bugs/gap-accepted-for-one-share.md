# Deleting the cursors accepted a gap for only one share

**Who found it.** A tester, which was a model, showed it on real processes of fad90bec, while it tested the fixes of the forwarders.

**How it showed.** Of three forwarders with `--share`, one ran, and two exited at each start.

**The cause.** The first made the cursors of all shards, so the others never saw that theirs had been deleted.

**The fix.** In a table that has rows, each share makes only its own.

**The test.** `TestAShareMakesOnlyItsOwnDeletedCursorsAgain`.
