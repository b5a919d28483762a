# `tail --subscription` fell behind when it wrote to a file

**Who found it.** A tester, which was a model, found it on real processes, while it tested the fix in c923df8e.

**How it showed.** With syncs of 10 ms, `tail` could not keep up with 3,000 readings a second in 48 shards.

**The cause.** That fix synced the output in the handler, once for each batch of each shard, and no other batch was printed meanwhile.

**The fix.** The client calls `SubscribeOptions.Sync` just before it sends a confirmation, beside the handler. Shards that wait together share one sync.
`ManualConfirm` would not do: its last confirmations could only follow `Run`, whose end waits for any shard that has no leader.

**The tests.** `commands.TestPrintedReadingsCountOnlyOnceTheyAreSynced`, which also covers `consumers replay --settle`, and `tail.TestASyncCoversJustTheWritesBeforeIt`.
