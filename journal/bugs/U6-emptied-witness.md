# An emptied table passed as a witness where offsets jump

**Found** by a model that read the journal of 94be405 for known bugs. It was not run on that commit.

**How it would show.** After an accepted loss or an earlier restore, a table that had been emptied or pruned closed no counters, and `restore` did not ask for `--accept-repeats`.

**Cause.** The count of readings was compared with the cursor only if no jump lay between them.

**Fix.** Readings are counted era by era. An era's first offset is a multiple of 2^27, so the count in each later era is known too.
A shard that an earlier restore undid is no longer read from its start, which would have refused a sound topic once its old records had gone.

**Open, as `U6-end-of-an-era-deleted`.** The deletion of only the last readings of an era before the cursor's does not show. A table whose era ended at offset 10, and one whose row 11 was deleted, have the same rows and cursor, so no restore can tell them apart.
Only a new format of the forwarders' cursors could, for the eras after it. `TestTheLossOfAnEarlierErasLastReadingsShows` shows it.
Doubting every era that ends before the cursor was tried. The deletion then shows, but `TestMissingReadingsShowEvenWhereOffsetsJump` fails, since whole tables are refused too. The new format was not built.

A consumer that is no witness can still get a repeat. That breaks no promise, since the manual protects only the table and the topic that `restore` is given.

**Test.** `TestMissingReadingsShowEvenWhereOffsetsJump`.

**Ending.** A forwarder now [records where it left each era](../named-histories.md), so the count is exact, as `TestEveryDeletedReadingIsCounted` checks on 2,000 random tables. Where a jump has no record, `restore` demands `--accept-repeats`.

**Open, as `restore-repeats-unwitnessed`.** The repeat for a consumer that is no witness was reproduced on real nodes, in `TestAReaderThatIsNoWitnessGetsNoRepeatAfterARestore`.
The backup, the witnesses and the station's report are the same whether or not the lost cluster delivered that reading. If it did not, withholding it would lose it. So only the consumer can discard it.

**Mended for the Go client,** in c5954b24. It asks for every reading in doubt, and ends with `ErrInDoubt` unless its caller heeds those, as that test now requires. [The design](../resend.md#what-stays-of-restore-repeats-unwitnessed) says why other clients stay as they are.
