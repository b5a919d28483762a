# What an unpredictable fleet still paid for

**Problem.** In overload with random payloads a node took 25 to 40% fewer reports than the first release
([ten-times-fernmoor.md](ten-times-fernmoor.md)). History should spend nothing on such a fleet. I went through a profile of one of the 24 nodes,
20.3 CPU-seconds in all, for work that could go without changing a format or an answer.

| work | of that node | now |
|---|---|---|
| Reading the kind of all eight meters at an address, to choose the one to try first. It lies in another cache line than the counter | 2.3% | Only the nearest meter's is read. If that one does not send the frame's length, the choice is made again |
| Copying each reading's lesson into a queue, in `Apply`, for the historian to drop all but a sample | 1.7% | The same lot is drawn before the copy. A kind with any model skips nothing |
| Walking all traces for an index that stays empty | 0.6% | Not until some kind can be predicted |
| Fetching the traces at a damaged copy's address, to find that none has a model | 0.5% | The kind is asked first |
| Gathering changed rows for a checkpoint, one cache miss after another | 1.3% | Their misses overlap |

The first row is no cost of history, and a small fleet never pays it. So it is part of why 24 nodes, with 270M meters, lost more than 6 did.

## Measured

All on a machine with more work than cores, so shares of a profile say more than totals do.

| | before | after |
|---|---|---|
| Choosing, in `BenchmarkCleanReports` with eight at an address, as a share of admitting; three runs | 37, 27, 37% | 16, 15, 15% |
| The same runs, ns a report | 3,925, 3,450, 4,184 | 2,848, 3,689, 3,343 |
| Traces and lessons in `Apply`, as a share of three nodes; 4M meters, 130,000 random readings a second, most of them a meter's first | 1.8% | 0.8% |
| The same run, µs a report | 20.5 | 19.8 |
| Writing changes, in `BenchmarkLedger/random`, CPU-seconds | 2.66 | 2.18 |
| Recovered in a `spread` storm, 1M meters, half water and half random | 83.6% | 83.7% |
| The same with 300,000 meters: water alone; the mix with no types | 98.5%; 83.6% | 98.5%; 83.7% |

I expect about 5% of a node at 270M meters. That is a sum of the shares, and no large cluster was run again. **Most of the regression stands.**

## What is left, and why

| work | of that node | |
|---|---|---|
| Packing the feeds | 7.7% | Random columns are already stored raw, and Huffman's code is 0.6%. The rest is taking records apart, which only storing them unpacked would spare: see [a-flat-profile.md](a-flat-profile.md) |
| Decrypting, on each replica | 2.0% | I took it for history's, but the reading feed holds the payload, and the first release did the same. Its key schedule's allocation needs a cipher of our own |
| Keeping traces | 1.5%, and part of the checkpoints | Models are a node's own, so replicas that skipped traces by them would have different images. And a type that became predictable would have to wait for two more readings of each meter |
| The search | 11.6%, against 10.1% | Quick searches took the same 0.88 s in both. The rest is Full ones, which are rationed only while a node counts as busy, and this one had idle time |
| Expanding the log, accounts, digests | About 2.2, 2 and 1.2% | Each is a format or a promise |

The first version gave a queue its models when it was made. `reweave restore` makes shards with no historian, and its tests crashed. A queue now gets them when it is attached.
