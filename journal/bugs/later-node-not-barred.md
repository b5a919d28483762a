# A node that was added after the backup was not barred

**Found** by a model that tested the operator's tools on 94be405.

**How it showed.** Node 4 joined after the last backup. After a restore, clients still trusted it, the new nodes would have let it export every key, and `cluster remove 4` knew of no such node.

**Cause.** A restore barred only the ids that the backup listed.

**Fix.** The revocation that [names a restore](rehearsal-overrules-restore.md) bars every node's certificate from before it, whatever the id. Barring all ids below 101 would have missed a node that an earlier restore's cluster had added.

The same mistake had a mirror. A cluster that was restored twice over bars the ids from 101 for good, and a restore of its first backup gives them out again. A list of barred nodes now says nothing about a later restore's.

**Part of L12.** An agent or client of 94be405 knows only the ids, until it is upgraded.

**Tests.** `TestARestoreBarsEveryEarlierNodeAndNoLaterOne` and `TestTheNodesOfTwoRestoresRefuseEachOther`.
