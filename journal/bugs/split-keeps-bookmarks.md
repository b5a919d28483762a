# A shard that was split kept its bookmarks

**What happened.** A split moved a shard's sessions and traces to its children, and left its bookmarks in the sealed parent. They expire by the shard's clock, which all but stands still once it is sealed, and a removal or an erasure drops them only in the meter's own shard.

So after a split during a drain, each node kept up to 2.8 GB for 27 million meters until it restarted. That includes the annex of the sender index, which goes by the count of bookmarks. An erased meter's reading also stayed in that memory, though nothing could serve it.

**How it was found.** A tester, which was a model, read the code. `TestASplitShardKeepsNoBookmarks` then failed. It was not shown on running nodes, which do not report their bookmarks.

**The fix.** Sealing a shard empties its shelf. The children make their own at each meter's next reading in the backlog, as they did before.
