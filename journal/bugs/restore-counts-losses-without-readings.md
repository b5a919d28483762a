# A restore counted the losses since the backup, but not the readings

**Who found it.** A tester, which was a model, found it on real processes of 001dc447, while it tested the operator's tools.

**How it showed.** A fleet that collected 90% was reported at 47% after `restore --postgres`.

**The cause.** The restore counts the gaps among the counters that it closes, since a backlog may still fill them. Nothing counted the readings between those gaps.

**The fix.** From level 4 they are counted as `witnessed`, and every share includes them. Adding them to `delivered` would break the promise that it equals the feeds. Counting no gaps would let a backlog take back other meters' losses.

**The test.** `forward.TestARestoreLeavesTheCollectedShare`.
