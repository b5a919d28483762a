# A group passes through four voters, of which two share a site

**Found** by a model, in the search of every state of `View.Next`. It is open.

**What it takes.** One of three sites fails during the four commits for which a group that changes between three and five replicas has four voters. The group then waits for that site, and loses nothing.

**Cause.** Voters change one at a time, on which the safety of old disks rests.

**Tried.** The moment used to last for a whole copy, and [now cannot](growth-cannot-lose-a-site.md). [A single step from three to five](../order-of-changes.md#what-else-was-considered) was worked out on paper, and could leave a group unable to replace a node.

**Test.** `TestNoStepRestsOnOneSite`, which is expected to fail.
