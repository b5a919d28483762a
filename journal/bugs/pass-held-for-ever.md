# A second pass waited for a replica that its own node never had

**Found** by a model, as a tester of the fix for `pass-moves-past-a-partial-page`, which caused it. No release has it.

**How it showed.** A restored cluster was split and given two more nodes. With every node up, the passes of one new node stayed owed, and were tried again without end.

**Cause.** A pass goes on into its shard's parent, and asks its own node first. That node had no replica of the parent, and its refusal counted as an absent replica's. After a restore, or once history has given way, every replica's last page is partial, so the pass was held.

**Fix.** Only a node on which the shard is placed counts as absent.

**Test.** `server/secondpass`: `TestAPassDoesNotWaitForItsOwnNodeIfThatHasNoReplica`.
