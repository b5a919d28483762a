# PostgreSQL and Kafka got a meter's readings long after its erasure, if their link stalled meanwhile

**Found** by a model, as a tester.

**How it showed.** The link to the store stalled for 20 s. `meters erase` returned, and the owner deleted the meter's rows. Its five readings were then inserted, and stayed.

**Cause.** `storer.write` committed up to 256 waiting batches, and whatever lay in the streams' buffers, with no check like that of `reread.go`.

**Fix.** Stores now share that check. A reading is dated by the last time that nothing waited, or by when it was heard, if that is later. One that is 5 s old is read again before the transaction, and again just before its end (`MayCommit`), where an erasure aborts it. Opening the streams anew every 5 s was considered: a slow store would then fetch and drop 65,000 readings each time.

**Cost.** Once a store has been behind for 5 s, each reading of its backlog is read from the cluster twice. A store that keeps up asks nothing. A commit whose last message is held up can still land late.

**Test.** `forward.TestAStoreGetsNoReadingThatWasErasedWhileItStalled`, `TestATransactionThatWaitedStoresNothingThatWasErasedMeanwhile`, and `TestFinds/stores-take-erased-readings`.
