# A running subscription never went back to a shard whose split an accepted loss had undone

**Found** by a model, as a tester who read the Go client beside the rules of an accepted loss.

**How it shows.** A follower crashes or is cut off just as a shard is split, so it knows of the children and lacks the sealing entry. The other two nodes serve the children, and are then lost.
After `accept-loss` the parent is live again, and takes reports until it has all its replicas and is split anew. A `tail --subscription` that runs throughout gets none of those readings: 0 of 60, where plain `tail` gets all.
It says only that it waits for the children, and then goes on in them with no error. The readings stay unconfirmed in the parent until its holder is restarted, and then come after their meters' later ones.
`forward mqtt`, `http` and `network-server` read through the same `Subscription`, and were not run.

A running plain `tail` loses nothing, but also gets none of those readings until the shard is split again, which waits for the last lost node. It had none after 30 s, when a new one got all at once.

**The promise.** docs/api.md, "After an accepted loss": consumers "miss none of the later records", and a subscription's holder either goes on or ends with an error. docs/splitting.md: each meter's readings stay in order.

**Cause.** `ReadReadings` begins its walk again when a child's offsets jump (`errUndone` in client/read.go). `Subscription.receive` in client/subscription.go has no such step, and a walk never begins a shard twice.
The children are still in the survivor's topology, as pending, so their streams get `UNAVAILABLE` and not an error that would end the holder.

**Right.** Every reader that is in a child goes back to the parent as soon as the cluster's history changes, as docs/api.md asks of programs in other languages.

**Script.** `experiments/finds/testdata/core3/subscription-misses-reopened-parent`.
