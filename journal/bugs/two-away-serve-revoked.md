# Two nodes that had been away together passed on a revoked admin's changes

**Found** by a model, as a tester of the fix for `restarted-node-serves-revoked`. Release 0.6 checks nothing here.

**How it showed.** Two nodes of five were cut off, and an admin was revoked on the others. That admin then asked the two for 12 changes, and all were committed when the network healed. With one node cut off, none was.

**Cause.** A command was checked once, by the word of any peer. Each of the two confirmed the other's old topology, and the command then waited for its leader, for up to 5 s.

**Fix.** Each try of a client's command needs the word of the leader that it goes to, and the caller is checked again then (`server/routing/callers.go`).

**Cost.** It is now the link to the leader, and not the quickest one, whose round trip beyond 0.4 s delays a call's first command. Above 32 nodes, probes are rare enough to add up to a few tenths of a second.

**What remains.** Nodes that are cut off together serve the holder in a shard of which they are a majority. To refuse that, every call would need the metadata group, without which shards must go on. That is [cut-off-majority-serves-revoked](cut-off-majority-serves-revoked.md).

**Test.** `test/commands`: `TestARevocationHoldsOnTwoNodesThatComeBackTogether`.
