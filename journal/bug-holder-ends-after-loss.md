# After an accepted loss, a subscription's holder ended with an error (H7)

**Found** by the model that made [offsets jump after a loss](offsets-after-loss.md), and known at 94be405.

**How it showed.** A holder that had begun in the lost history was fenced, though no other had begun. One that had unconfirmed readings was sent them again, which the Go client took for a node's fault.

**Cause.** The survivor had no record of the claim, or of what had been sent.

**Fix.** The client drops the readings that it has had. From level 4 on, a shard that has forked takes back a resuming holder that is later than the one on record.
It lists all that is unconfirmed before that holder's place, because the lost claim may have listed an earlier holder's readings. The holder then settles its own.

**What is left.** A holder must still be restarted if its name was registered in the lost history, if its lost claim was on a sealed shard, which has no fork, or if an earlier holder has been sent newer readings.
A confirmation that is in flight across the loss can come before the claim, and then passes over an earlier holder's readings whose listing was lost.

**Tests.** `TestAHolderGoesOnThroughTheLossOfItsClaim` and `TestOnlyAHolderWhoseClaimWasLostIsReinstated`.
