# A killed forwarder's readings were listed only at its next start

**Found** by a tester, which was a model, while it tested the forwarders on 94be405.

**How it showed.** After SIGKILL, `consumers list` showed nothing in doubt, and `--replay` sent nothing. The next start then listed about 10,000 readings.

**Cause.** Only a later claim listed what a holder had left.

**Fix.** When a holder that keeps its readings hangs up, its node waits 3 s. If the holder has neither resumed nor released the shard, the node makes a claim in its name, which lists them and fences nobody.
A holder that comes back later settles them as it handles them. Nothing is listed early if the node dies too, or for a sealed shard whose stream had ended.

Having `--replay` take the subscription was dropped, since it cannot tell a dead forwarder from one that is waiting.

**Test.** `TestACrashedHoldersReadingsAreListedBeforeThereIsANextOne`.
