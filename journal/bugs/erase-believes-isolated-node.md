# `meters erase` overlooked a copy, on the word of an isolated node

**Who found it.** A tester, which was a model, showed it on real processes of 046dcd0f, while it tested the last fixes.

**How it showed.** Two returned nodes had set replicas aside, and a third was cut from its peers. Up to a third of the erasures succeeded, and named no copy.

**The cause.** The check for copies took one node's status, which could be the isolated one's.

**The fix.** It gets a second opinion on a minority's view, as `status` does.

**The test.** `TestAnErasureIsNotCompleteOnTheWordOfAnIsolatedNode`.
