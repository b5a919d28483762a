# The layout

## The packages

A review of 0.7 found that `core` had 50 packages with no order, that the shard imported its own leader and four kinds of soft state, and that `control` held a stored format, a wire protocol and the code that fans commands out. docs/architecture.md has the folders that replace those.

- **The shard imports neither its leader nor derived state.** It tells them what it does through two interfaces whose methods return nothing (`shard/effects`), and they read it through `shard/view`. So the compiler shows that no replicated byte depends on a bookmark, a model or a trend.
- **Those two are small packages below `shard`, and not part of it.** If `leader` imported `shard`, the shard's 110 files of tests could not run a leader.
- **`stats` stays in the shard,** against the review's advice. Its accounts and traces are in the checkpoints of level 6, readings carry a pause that it computes, and a node of this release must write the same bytes as one of 0.7 beside it. [A cold Apply](a-cold-apply.md) has what moving them would save.
- **The rules of imports and erasures stay in `shard`.** They are what an entry does, and change six of its parts. `meters` has the calls that span shards.
- **`verify` is not under `leader`,** since the shard needs its arithmetic: how many sessions may share an address, and how a split halves the budget.
- **`control` became three protobuf packages and `meters/fanout`.** The protobuf package's name is unchanged, so nothing on the wire or on disk is.

"History" now means only a cluster's lineage and a meter's past readings, which users see. The predictor is `repair/predict` and `node/predictor`, and the feeds that a node keeps are its retention. An erasure's mark is a cutoff.

Older entries of this journal name the packages as they then were.

## The parts of the consensus core

`consensus.Core` had 244 methods, and any of them could change any state. It now has 150, of which 50 are its interface. It keeps the elections, the log, replication and the rules that make an old disk safe. Ten parts have the rest, each with its own state, and `core.go` lists what each decides.

The parts are types in the same package, and each still reads the core. Packages of their own would have needed most of the core's fields exported, since a rule such as "who should lead" reads a dozen of them.

No rule changed. The replicas' simulation sums a checksum of every message that is sent, and all 18 kinds of random run gave the same sums before and after (`go test -short -v -run Random ./internal/replica/simulation`).
