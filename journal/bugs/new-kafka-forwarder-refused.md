# A new store could not join a cluster that was in use

**Found** by a tester, which was a model, while it tested the forwarders on 94be405.

**How it showed.** `forward kafka` said that its default name had been in use, at its first start. `forward postgres` did so if its name had been registered first (`registered-name-refused`).

**Cause.** Any offset above 0 was taken for the name's own confirmation. But a new name starts where the others are.

**Fix.** A forwarder knows that a name is unused if it has just registered it. At level 4 each shard also remembers whether a name has confirmed anything, which covers one that was registered ahead.

**Test.** `TestANewStoreMayJoinAClusterThatIsInUse`.

**The script.** Its copy gives `--replicas 1`. Another model [judged that as strict](../runs/check-of-finds.md#the-adaptations).
