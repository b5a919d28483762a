# A commit that is held up stores readings that were erased meanwhile

**Found** by a model, as a fixer, as the limit of [its fix](stores-take-erased-readings.md). It is open.

**How it shows.** A deferred trigger keeps the forwarder's `COMMIT` waiting. The meters are erased, and the owner deletes their rows. The commit then ends, and its rows stay.

**Cause.** The last check for erasure comes before the commit, and a commit that has been sent cannot be recalled.

**What is left to try.** The forwarder could check again after a slow commit, and name the readings in its log. It may lack the right to delete rows, and Kafka cannot delete a record.

**Test.** `forward.TestACommitThatIsHeldUpStoresNothingThatWasErasedMeanwhile`, which is expected to fail.
