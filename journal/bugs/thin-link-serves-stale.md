# A node behind a thin link served consumers many seconds late

**Found** by a model that tested the core on 94be405.

**How it showed.** The link into a node carried less than the log needed. The node went on serving consumers, 10 to 22 s behind, and gave its own end as the shard's.

**Cause.** A follower judges how far behind it is by heartbeats, which wait in the same queue as the entries.

**Fix.** It serves a shard only while the round trip to that shard's leader is at most 1 s. The echo of its probe waits in that queue too, and is timed on its own clock. Refusing on every node with a slow network was rejected, since that begins at 80 ms.

**Test.** `TestANodeBehindAChokedLinkServesNoConsumer`.
