# A commit that is held up stores readings that were erased meanwhile

**Found** by a model, as a fixer, as the limit of [its fix](stores-take-erased-readings.md). It is open.

**How it shows.** A deferred trigger keeps the forwarder's `COMMIT` waiting. The meters are erased, and the owner deletes their rows. The commit then ends, and its rows stay.

**Cause.** The last check for erasure comes before the commit, and a commit that has been sent cannot be recalled.

**Mended in part.** The forwarder now runs the deferred triggers and constraints before its last check, with `SET CONSTRAINTS ALL IMMEDIATE`, at the cost of one round trip. A `COMMIT` that the network or a freeze holds up was already refused after 10 s, by `idle_in_transaction_session_timeout`, and Kafka aborts a transaction after its own timeout of 30 s or more.

**What remains.** A commit that waits for a synchronous standby is durable, and yet hidden from the owner's `DELETE`. Nothing can recall it. The forwarder could check again afterwards and delete the rows, but it may lack that right or die first, and Kafka cannot delete a record.
Every forwarder also trusts a reading for 5 s. With no such time, each delivery would wait for a further round trip to the cluster, and could still be held up after it.

**Tests.** `forward.TestADeferredTriggerLetsInNothingThatWasErasedMeanwhile`, and `TestACommitThatIsHeldUpStoresNothingThatWasErasedMeanwhile`, which now has a standby that is away, and is expected to fail.
