# The split test failed on seeds 7 and 16

**Who found it.** A model, which ran `TestSplitShardsGiveWhatAnUnsplitOneGives` on 24 seeds where the default was six.

**How it showed.** On seed 16, the unsplit shard withheld twelve verdicts that two sealed shards of the split family served. On seed 7, the split family counted one kept frame and one duplicate fewer.

**The cause.** The test's router left out two things that the product does. The shards were right.

- Seed 16: an erased meter had a cold session at another address, which only a live shard knew. The registry passes such addresses on to the sealed shards, and the router did not.
- Seed 7: a frame was rebuilt about 9 s after an erasure. A shard that does not hold a frame's copies dates it by its epoch, and otherwise assumes the oldest. The router gave no epochs, so the split family withheld the rebuilt frame, which the unsplit shard counted as a duplicate.

**The fix.** The router ends an epoch with each erasure, gives candidates their epoch, and relays the addresses that live members find. The traffic and the assertions are unchanged. Seeds 0 to 47 pass, and the default is now 24.

**What else was tried.** Reading the cold addresses from the members' state did not mend seed 16, since it sees only what is in memory before the command. The router now takes them from the commands' results.

**The cost.** The two tests of splits take about three minutes more of one core.
