# The cost of the new features

## The problem

On quiet machines, [10ce3c17](runs/main-job-after-the-glimpse.md) took 40 to 44 µs a report in the main job, and failed over in 388 to 437 ms. [d41f45e4](runs/figures-of-release-0.6.md) took 49 to 54 µs, and 481 to 555 ms.
It also recovered 70.0% of random payloads, where release 0.4 had 72.2%.

Every run below is a single one, on a machine with five to fifteen times more work than cores. So they compare shares of profiles, and nodes of one cluster that ran different builds. Equal nodes [differ by about 3%](a-flat-profile.md).

## Recovery had not fallen

The two figures are of different loads. With `--payloads random`, each meter has had two earlier readings, so its counter and its home are known. The run that gave 70.0% had no `--payloads`, and so no earlier readings.

| recovered in a storm, % | no `--payloads` | `--payloads random` |
|---|---|---|
| The scorer of ca0658d6, on 9,655 lost readings | 70.1 | 73.0 |
| Today's, on the same logs | 70.1 | 73.0 |
| Today's cluster, with 500,000 meters | 70.8 | 73.1 |

## Where the CPU went

With 1M meters, 10ce3c17 and today's code ran side by side at 72.1 and 72.0 µs. Applying entries had grown from 14.5 to 17.1% of the profile. The retries' watches took 1.1 points of that, in three dependent cache misses for every copy.

The rest seems to come with size. At 27M meters, the collector took 15% of a node: 10 for marking, and 5 for sweeping, for giving memory back and for faulting it in again. At 6.75M, marking took 1.4%.
A large node collected after every 160 to 190 MB of garbage, and made 5 GB of it in a storm. [Packed rows](packed-rows.md) made up to a seventh of that, and packing chunks again took 2.0% of the CPU in one run and 0.4% in the other.

That accounts for about 7 of the 22 points that were lost. The run of 10ce3c17 at 27M meters was too slow to finish, so the others are not traced. The two sets of figures are also from different machines.

A killed node's sockets close only when its memory has been freed, which [takes three times as long on small pages](failover.md#a-large-node-is-slow-to-die). Traces used to get their memory during the import, when pages are collapsed without rests.
Packed ones get it later, mostly where garbage has been. So a node had 1.4 to 1.5 GB on small pages. That is the likely cause of the longer failover, and fits the 391 and 400 ms of the runs without earlier readings.

## What each change gains

| change | by itself, at 27M meters |
|---|---|
| Read a batch's watches ahead, a step at a time | From 0.95% of a node to 0.85. With 2.4M meters, from 1.5 to 0.7 |
| Grow a chunk's spill by blocks | Its garbage in a storm fell from 310 MB to 60 |
| Keep two of the feeds' packers and buffers between collections | About 0.9 GB less garbage, in the run that packed most |
| Pack a chunk again only if that saves a thirty-second | From 0.4% of a node to none |
| Collapse a new array's pages within seconds | 0.3 to 0.4 GB less on small pages. By the earlier figures that is 20 to 40 ms of a failover, which was not timed |
| Let a storm's garbage take a sixteenth of the heap, up to 384 MB | Marking fell by two thirds, while garbage fell by half. So this gave about a third of what was left. The peak rose by 60 MB, and may by 200 |

Two runs had 27M meters, and one node on the code from before these changes. In the first, the other nodes had the first three changes and the collapsing. In the second they had all six, and also the savings of garbage from [the growth run](runs/growth-on-twelve-machines.md).

| the two survivors | first: before | after | second: before | after |
|---|---|---|---|---|
| CPU, s | 65.3 | 62.2 | 68.6 | 57.8 |
| Garbage, GB | 5.1 | 4.5 | 5.6 | 2.7 |
| Marking, % | 9.7 | 9.8 | 10.0 | 3.8 |
| Sweeping, giving back and faulting in, % | 5.1 | 5.0 | 5.5 | 1.9 |
| On small pages as the storm began, GB | 1.39 | 1.01 | 1.52 | 1.22 |
| Peak, MB | 5,868 | 5,877 | 5,872 | 5,933 |

The builds did not change places, and the second run's older node also refilled part of its index of senders, which cost it about 2%. Both audits were clean.
But the player was 4.0 and 1.9 s late, reports were refused, and receipts waited for over 7 s, so neither run says anything of waits or recovery. A run with 2.4M meters, beside a compiler, had a failover of 25 s.

## What failed, or was left

- I first blamed a backlog of chunks to pack, left by the earlier readings. With 6.75M meters in three shards, packing took 0.3%, since the backlog had drained while the player waited for the index.
- I then took a heap profile for a sign that the index was refilled in that storm. Such a profile is as of the last collection, which had come before it.
- Gathering a frame's fields with `PEXT` could save most of 1.1%. It is not built.
- Packing a chunk in place would make no garbage, but works only if its slots shrink, and a new fleet's grow. It is not built.
- Over 1 GB still lies on small pages. I did not find out what.

## The profile that remains

| share of the second run's newer survivor | % |
|---|---|
| Applying entries | 19 |
| Leaders | 16 |
| Reading stations, and their receipts | 14 |
| The search | 11 |
| Writing feeds, of which 3.5 packs what the earlier readings left plain | 9 |
| The collector, and page faults | 6 |
| The index of senders, and the models | 4 |
| The scheduler, and the runtime's monitor thread | 4 |
| Links between nodes, the log and checkpoints | 5 |

## The fixes after that show no cost

The code of about 3315c11d [took 0.54 to 0.69](runs/figures-of-release-0.6.md#the-main-job-again) of ca0658d6's CPU, and later code 0.68 to 0.77. So the main job ran on 3315c11d and 3f3d1d7e in turn, with 27M meters, on a machine that ran nothing else. Every audit was clean, and nothing was refused.

| seeds 97101 to 97103 | 3315c11d | 3f3d1d7e |
|---|---|---|
| CPU for a report, µs | 50.4, 40.9, 44.2 | 48.5, 48.1, 44.0 |
| The player's own CPU, s | 87.0, 67.0, 71.5 | 83.5, 77.3, 73.5 |
| The nodes' CPU over the player's | 1.55, 1.62, 1.64 | 1.55, 1.66, 1.59 |
| Delivery p99, ms | 202, 186, 190 | 200, 200, 192 |
| Failover, ms | 535, 410, 399 | 411, 529, 441 |
| Peak, MB | 5,878, 5,856, 5,857 | 5,890, 5,879, 5,837 |

The older code had taken 36 to 47 µs, and now took 41 to 50. The host was short of CPU in its first run, though the storm's load was on time.
The player's code is nearly the same in both commits, and its work is the same, which makes its CPU a gauge of the machine's speed. That varied by 30%, and the nodes followed it: against the player, both commits average 1.60.
So the machine explains the change of ratio. The newer code's median is 9% higher and its mean 4%, and three pairs cannot rule out a loss of a few percent.

Three small pairs on two overloaded cores agree: 68.8, 61.8 and 65.7 µs before, against 68.9, 62.2 and 63.0. Their load was 7 to 20 s late, so they say little.

The player waits a minute at most for the import's second pass, and that ran out once for each commit. In 3f3d1d7e's second run one survivor then took 59.8 s and the other 53.4, where they usually differ by 1.
So the pass may have added 2 µs to that run. It was not traced, and the older commit's third run shows no such gap.

### What was left to gain

This is from a 30 s profile of one node of 3f3d1d7e, with 27M meters of a mixed fleet, on a busy machine. Applying entries took 19%, the search 19% (8 of them for plain frames, which the main job lacks), reading stations 11%, receipts 10% and writing feeds 8%.
System calls were 18% in all, and marking 1.5%. No function of ours that the main job uses took over 1.2% by itself. Of a live heap of 5.9 GB, 90% was the large arrays of tables and indexes.

| idea | by itself |
|---|---|
| Keep the key stream of the index of senders off the heap. Its helper cost 82, against the inliner's budget of 80 | Kept. It was 9% of a node's garbage, and held meters' round keys. **It saves no time that could be measured:** `BenchmarkIndex/Enter` took 1,457, 1,180 and 1,214 ns before, and 1,289, 1,296 and 1,402 after, on busy cores |
| Reuse the buffers of links and of the intake's outboxes | Not built. They are 27% of the garbage, but all allocation is 2.8% of the CPU, and a buffer that is reused too soon corrupts a report |
| Gather a frame's fields with `PEXT` | Still not built. It would save under 1% |

Half of ca0658d6's CPU needs over a quarter off today's, and 4.5 GB needs [smaller rows](packed-rows.md#what-remains). No small change gives either.
