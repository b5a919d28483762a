# A link between nodes that breaks every few seconds holds second passes until it is sound

**Found** by a model, as a tester of the fixes for cut links, which caused it. It is open, and no fix has been tried yet. Those fixes stay, since the bug that they ended lost readings.

**How it showed.** With a link down for 2.5 s of every 4, passes were still owed after a minute, where release 0.6 ended them in 10 s. All readings came.

**Cause, mostly from reading.** Each change of a way or a connection raises `Searcher.Dropped`, so no search of 4 s counts as whole.

**Test.** `experiments/finds`: `TestFinds/flapping-link-holds-passes`, which is expected to fail.
