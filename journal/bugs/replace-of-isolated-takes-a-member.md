# `cluster replace` of an isolated node took a running member for the new one

**Who found it.** A tester, which was a model, showed it on real processes of a708a1d8, while it tested the latest fixes.

**How it showed.** Node 1 of four was cut from its peers, and was replaced with node 2's address by mistake. The command succeeded, and said to start node 2 on an empty disk.

**The cause.** [The check of the new address](replace-takes-a-member-for-new.md) went by the isolated node's view, in which node 2 did not answer.

**The fix.** It goes by a view that reaches that member, if any does.

**The test.** `provision.TestAMemberIsNoNewcomerThoughTheOldNodeIsCutOffFromIt`.
