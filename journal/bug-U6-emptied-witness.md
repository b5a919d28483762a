# An emptied table passed as a witness where offsets jump

**Found** by a model that read the journal of 94be405 for known bugs. It was not run on that commit.

**How it would show.** After an accepted loss or an earlier restore, a table that had been emptied or pruned closed no counters, and `restore` did not ask for `--accept-repeats`.

**Cause.** The count of readings was compared with the cursor only if no jump lay between them.

**Fix.** Readings are counted era by era. An era's first offset is a multiple of 2^27, so the count in each later era is known too.
A shard that an earlier restore undid is no longer read from its start, which would have refused a sound topic once its old records had gone.

**Left.** Nothing says where an era before the cursor's ended, so the deletion of only its last readings does not show. A consumer that is no witness can still get a repeat: one that stores nothing cannot be asked,
and `restore` takes one database and one topic.

**Test.** `TestMissingReadingsShowEvenWhereOffsetsJump`.
