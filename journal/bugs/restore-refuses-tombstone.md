# A tombstone in the topic failed `restore --kafka`

**Found** by a model that read the code of 94be405. It was not run on that commit.

**How it would show.** One record with no value, as the topic's owner writes to erase a meter, failed every restore with that witness.

**Cause.** Each record had to be a reading.

**Fix.** A record with no value is passed over. The same list of leads had a topic with no stored cursors, which is still refused: nothing shows whose topic that is.

**Test.** `TestARestorePassesOverATombstone`.
