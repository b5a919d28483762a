# A second pass over unexplained reports

**The problem.** Four known losses had one cause: a report was searched only in the four seconds after it came. A review saw that the verdict feed has every such report, and that offering them again recovers the readings.

## Results

`experiments/secondpass` plays 10 s of a storm of `full` frames to three real nodes, with a quarter of the receptions noise. Each figure is one run, on four shared cores, and counts the recovered of 3,340 readings with no clean copy. None was wrong or repeated.

| what comes 35 s late | ca0658d6 | with the second pass | its last reading came after |
|---|---|---|---|
| Nothing | 2,516 | 2,500 | |
| The keys | 2,005 | 2,474 | 16 s |
| The first keys of the range | 1,675 | 2,470 | 18 s |
| Half of the stations | 2,429 | 2,519 | 11 s |

For the cost, 2M meters were imported into three nodes that took 16,000 reports a second, a quarter of them noise, all on four cores. That is enough for a pass over all addresses. Delivery's 99th percentile was 87 to 90 ms before the import, and 88 to 93 ms during the passes.
Each node used about 0.1 core more, and searched about 500 reports a second again. So such a pass is slower than real time at that load, and would reach back only some hours before the history met it. No run had 27M meters.

After a 5-minute outage of 100 stations at 2,000 readings a second, all 2,431 readings with several damaged copies were recovered. A round cost a node about 1.5 CPU-seconds.

## Options

- **Offer everything again,** as the review's trial did. By its figures an hour of traffic takes 1 to 2.5 core-hours, and one station that was away for a day would call for the whole day. So late copies are joined first, by their bands, and only groups with something new are searched.
- **Let each shard replay a span by itself.** Siblings lie in different shards, and must be in the search within seconds of each other. Instead, the node that has the late copy fetches the others.
- **One coordinator for the cluster** would read each feed once, and not once for each node. It needs its own election and state, so it was not built. The join's reading therefore grows with the number of nodes, and for a general outage with the square of its length, since a round has 32,768 seeds.
- **Hold the copies again, through the log.** That would replicate noise a second time. They go straight to the search, and the pass's cursor moves afterwards.
- **Use the kept frames' due addresses.** Those are noted only while a frame waits, are removed in order, and hold up expiry. A pass has [its own queue](one-retry-queue.md).
- **Date each report for erasures by the shards' marks of age.** Those are 7 minutes apart, and two shards' clocks stand still at different times. A report carries one bit instead: whether any erasure followed it in its own shard.
  If so, the verifying shard refuses it for every meter whose erasure it lists. That loses only a second chance of a meter that was erased and registered again within three days.

## Wrong guesses

- The leader first judged lateness by its own time of day. The simulation's nodes are up to five years apart, and five of the first six seeds recovered nothing. Intake now marks a late copy from its measured wait, which also made the state smaller.
- I meant to skip noise by its failed chunk checks. `lean` has four checks of one bit, so two thirds of noise would have passed.
- The search dropped a copy as an echo if it still had the first, which is the usual case with `sync`. This was seen by reading, and such a copy now takes the first one's vote.
- Kept frames are delivered at once, and move the counter past the damaged one. Without the look at open counters, `TestADamagedFrameWaitsForItsKeysThoughItsMeterSendsOn` fails.
- A pass first read from the feed's end. After an import into an empty cluster, each node searched 4,000 reports again that had come after the keys. It now notes where the keys came.
- Two tests passed with the fix taken out. One's overload was over too soon, and the other's feed was so short that every import had all of it searched.
- The registry's tests showed 4 bytes for each put that never went, since they run no pass. A leader now ends one that is older than its reach.

## What remains

The manual lists the limits. The one that cost readings was [a lone copy with a damaged address](bugs/damaged-address-before-keys.md), which a sweep now finds. History does not predict backwards, so a frame behind its meter's counter gets only blind repair.
A rebuilt frame of a registered meter whose counter has jumped gets no pass, since no keys follow. It was dropped at half of the kept room, and now has as much as an intact one.

[A check](runs/check-of-second-pass.md) then found and fixed five losses. Since then a late copy is searched again even if it is alone.
