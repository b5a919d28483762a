# The layout

## The parts of the consensus core

`consensus.Core` had 244 methods, and any of them could change any state. It now has 150, of which 50 are its interface. It keeps the elections, the log, replication and the rules that make an old disk safe. Ten parts have the rest, each with its own state, and `core.go` lists what each decides.

The parts are types in the same package, and each still reads the core. Packages of their own would have needed most of the core's fields exported, since a rule such as "who should lead" reads a dozen of them.

No rule changed. The replicas' simulation sums a checksum of every message that is sent, and all 18 kinds of random run gave the same sums before and after (`go test -short -v -run Random ./internal/replica/simulation`).
