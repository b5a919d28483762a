# A reading carried another meter's payload

**Found by** a model that tested the meters' state machine on 94be405.

**How it showed.** Two meters had one DevAddr. About 1 in 80 of one meter's rebuilt readings had the other's predicted plaintext in `expected_payload`, also after that meter was erased.

**Cause.** The search takes a wrong meter for plausible about once in 160 tries, and the blind solver then finds the true frame all the same.
The prediction went along with the candidates, and was named only by its address. So the leader could not tell whose it was.

**Fix.** A sender has its session's id, the candidates name that, and the leader keeps a prediction only if the same session verified the frame.
The old field is no longer sent. So while two releases run side by side, a reading that one searched and the other checked has no `expected_payload`.
Readings that are stored already keep what they have.

**Test.** `TestAReadingHasOnlyAPredictionOfItsOwnSession`, in `internal/core/shard`.

**A slip.** The first version removed the old field from the schema, which `test/formats` forbids. It is back, and unused.
