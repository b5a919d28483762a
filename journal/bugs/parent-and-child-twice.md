# A reader that named a parent and its children got the children twice

**Found** by a tester, which was a model, while it tested the Go client and the commands that read on 94be405.

**How it showed.** `ReadOptions.Shards` named a sealed shard and its children. One call gave each of the children's readings twice.

**Cause.** Each named shard began a leg, and the parent began its children again.

**Fix.** A named shard that descends from another is left to be reached through it, which also keeps each meter's order. A walk never begins one shard twice, in case its topology is behind.

**Test.** `TestAReaderFinishesAParentAndThenReadsItsChildren`, in the case "a parent and its children".
