# `cluster replicas 3` never ends if a disk was too small for five

**Found** by a model, as a tester of release 0.6. It is open, and no fix has been tried yet.

**What it takes.** One ordinary fault. One node's disk has no room for its new replica, which the manual leaves to the operator.

**How it showed.** The growth hangs, and so does the way back, at "1 of 2 groups are in place" with no reason. The leader goes on sending a snapshot that fills that disk, about twice a second. Between two tries `status` says healthy.

**Cause, mostly from reading.** The empty replica has a vote already, and is neither dead nor current. `View.Next` tries only `leaving[0]`, the sound newcomer with the lower id, and `View.commitsWithout` refuses that for the sake of the empty one.

**What would be right.** Demote first a leaving voter that is not current.

**Test.** `experiments/finds`: `TestFinds/growth-cannot-be-reversed`, which is expected to fail.
