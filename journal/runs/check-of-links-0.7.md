# Check of the fixes for cut links, and of five testers' mends

A model tested them on real processes, beside release 0.6 (db888d70).

## What it found

- [A consumer that reached only an end of a cut link got nothing](../bugs/cut-end-gives-consumer-nothing.md). That is mended.
- [Copies that were relayed to a node of 0.6 were lost](../bugs/relay-to-older-node-is-lost.md). That is mended.
- While one link was down for 2.5 s of every 4, 12 to 15 second passes stayed owed for the whole minute. Release 0.6 ended them in 10 s. All 400 readings came, and the passes ended once the link was sound. A link that was down for 1 s of every 3 held none. This is a stated cost of the fix, and is open.
- Beside a subscription that started again every second, splitting 12 shards took 58 s, and 5 s with 0.6. That is within the manual's 8 s for each. A steady subscription delayed nothing.

## What held

- Before the mends, in `test/faults`: `TestOneLinkCut`, `TestFlapping`, `TestPacketLoss`, `TestLossyNode`, `TestNoMajority` and `TestSplitsThroughAKillAndAPause`. With the first mend: `TestFailover` for a mute, a deaf and a cut-off node, and `TestUpgrade/calm` from 0.6.
- Subscriptions, plain reads, `consumers list`, `meters remove` and `credential revoke` ran with a link cut one way, a flapping link and a dead node. The clusters were of 0.6, of 0.7, and mixed. Nothing else failed that 0.6 served. A lone survivor answered `status` and `accept-loss`.
- The scripts for the mends to revocations, held passes, lowered counters, a shared agent's room and `tail` under a lock pass. So do those for torn lines, a shared agent's restart and `Take` after a split.
- The helper `skip` repeats only a refusal that changes nothing, for a bounded time, and still requires success and the span.

## What it did not try

Cuts among five real nodes, a choked link, `Take` during a split, and new faults against those five mends, which it only read and ran again.
