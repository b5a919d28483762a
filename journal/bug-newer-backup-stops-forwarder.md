# A newer backup stops a PostgreSQL forwarder whose cursors were deleted

**Who found it.** A tester, which was a model, found it on real processes of 16971f0f, while it tested the latest fixes.

**How it showed.** An older backup was restored, and the table's cursors were deleted. After a backup from after a split was restored, the forwarder exited. Deleting the cursors again mended that, with nothing lost or doubled.

**The cause.** By reading, the older cluster made no cursors for children that it lacked. A child with none begins at 0 once its parent has one, whatever rows the table has of it.

**The fix.** This is open, and none has been tried. Such a child could begin after its rows, as when all cursors are new.

**The test.** `forward.TestAForwarderWithNewCursorsGoesOnInANewerBackupsChildren` is expected to fail.
