# After an accepted loss, a subscription's holder ended with an error (H7)

**Found** by the model that made [offsets jump after a loss](../offsets-after-loss.md), and known at 94be405.

**How it showed.** A holder that had begun in the lost history was fenced, though no other had begun. One that had unconfirmed readings was sent them again, which the Go client took for a node's fault.

**Cause.** The survivor had no record of the claim, or of what had been sent.

**Fix.** The client drops the readings that it has had. From level 4 on, a shard that has forked takes back a resuming holder that is later than the one on record.
It lists all that is unconfirmed before that holder's place, because the lost claim may have listed an earlier holder's readings. The holder then settles its own.

A sealed shard has no fork, but it has no newer readings either, so it always takes such a holder back.

A holder retries its confirmations through the outage, so one could come before its claim, and pass over an earlier holder's readings whose listing was lost. A confirmation now says where its holder began, and from level 4 on the shard lists what is unconfirmed before that.

**What is left.** In two cases the holder ends with an error, and a restart mends it.

- Its name was registered in the lost history. A shard keeps no trace of a removed name, so its state is the same as if the operator had removed this one. In that history the holder must end, and must not bring the name back.
  Having a forked shard register the name of any holder that resumes was tried. The staged holder then went on, but in a second staging it also brought back a name that had been removed after the loss. Storing a trace of removed names was not tried.
- The holder that it had replaced never heard of that, resumed first, and was sent newer readings. A resuming client takes all between its place and the stream's start for its own, so taking it back would hand those over twice.

**A planned stop failed too**, as a tester, which was a model, found on e7e23713. A holder that had finished a sealed shard never resumes there, so a lost claim was not made again, and its release was fenced.
From level 4 on, `Release` takes the holder back as `Claim` does, and lists what is unconfirmed before its place. It does not if another holder has been sent any of what is given back, so it never lowers what was sent.

**Tests.** `TestAHolderGoesOnThroughTheLossOfItsClaim`, `TestOnlyAHolderWhoseClaimWasLostIsReinstated`, and those in `internal/core/shard/lostclaim_test.go`. `TestAHolderGoesOnThroughTheLossOfItsName` is expected to fail, as `H7-holder-needs-restart`.

**Fixed later.** No name can be removed while the cluster is [shut until it is told](../shut-until-told.md), so a node then registers the name of any holder that resumes. The test now runs on real processes. A holder whose predecessor came back first still ends, rightly, since that one holds the subscription.
