# A refused open at a split lost kept frames

**Who found it.** The simulation did, on bb23cacf, once a model had taught it to refuse opens in a running node. It was single-fault seed 73041279.

**How it showed.** A node was out of file descriptors as a shard was sealed, and its children lacked some kept frames. One node fetches those from the others. When the refusal was staged on all three for one second, 295 acknowledged frames were never delivered.

**The cause.** A child takes its parent's files within the entry that seals it, and took any error there for damage. The parent then deleted its sound copy.

**The fix.** If the system has no descriptor or memory, or denies permission, the step is repeated. After 10 s the process ends, and applies the entry again at its next start. The same holds for the tombstones. A bad sector still counts as damage.

**The test.** `TestTheSameRefusalAtEveryNodesSplitLosesNothing` in the simulation. A refusal that begins earlier shows nothing, since the split then waits.
`feed.TestALastingRefusalEndsTheProcessAndTheNextInheritsEverything` covers the panic after 10 s, and the second attempt.
