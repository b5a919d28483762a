# A twin that came with a counter ended the nodes

**Who found it.** `metersync.TestWhatCannotBeStoredIsNamed` failed on 2992f2af. The bug came with 0a90b978, and was never released.

**How it showed.** `sync` put a meter that had another's address and network key. The node panicked, and so did the next one that was asked.

**The cause.** A session that is put from zero and then with its counter gives one conflict twice. `slices.CompactFunc` left a nil in the shard's result, which a later loop read.

**The fix.** It compacts a copy.

**The test.** `registry.TestATwinThatIsPutFromZeroIsRefused`.
