# `cluster replicas 3` never ends if a disk was too small for five

**Found** by a model, as a tester of release 0.6.

**What it takes.** One ordinary fault. One node's disk has no room for its new replica, which the manual leaves to the operator.

**How it showed.** The growth hangs, and so does the way back, at "1 of 2 groups are in place" with no reason. The leader goes on sending a snapshot that fills that disk, about twice a second. Between two tries `status` says healthy.

**Cause.** The empty replica had a vote, and was neither dead nor current. `View.Next` tried only the first leaving voter by id, and refused that for the sake of the empty one.

**Fix.** An empty replica gets no vote in a usual growth, and a leaving voter that is not current goes first. [The order of changes](../order-of-changes.md) has the argument and the cost.

**Test.** `TestEveryChangeEndsAndOutlivesWhatBothLayoutsDo`, and `TestFinds/growth-cannot-be-reversed`.
