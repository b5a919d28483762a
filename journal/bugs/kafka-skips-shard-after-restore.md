# After a restore, the Kafka forwarder passed over a whole shard

**Who found it.** A tester, which was a model, showed it on real processes of 94be405, while it tested the forwarders.

**How it showed.** A restore undid a split, and later splits used the same numbers. The topic never got one child's readings.

**The cause.** The forwarder stores no cursor for a child with no readings. A stale cursor below such a child was taken as proof that it had begun after that child's end.

**The fix.** It is [the fix for `tail`'s stale cursor](restore-stale-cursor-skips.md): a reader that comes from a parent reads each child.

**The test.** `TestAStaleCursorBelowAChildDoesNotPassOverIt`.

**The script.** Its copy gives `--replicas 1`, and opens the restored cluster. Another model [judged that as strict](../runs/check-of-finds.md#the-adaptations).
