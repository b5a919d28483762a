# Keeping frames until their keys come

An intact frame that no session verified was held for 4 s and tried once more. A nightly import then restored a
session and none of its five readings. An election inside the 4 s lost the frame too, since the new leader did not
know which sessions had been tried. The search for a far counter began again for each frame, and stopped when its
share of the risk budget did: of 3 million year-old meters imported with no counter, 3% delivered after 6 hours.

All three are one problem: a frame must wait, durably, for something. The hard case sets the size. A whole fleet may be
imported after its stations have flushed their spools, and 3 million meters for 6 hours are 72 million frames, or 7 GB.

## Where they wait

| option | verdict |
|---|---|
| In the state, like held copies | 100 bytes or more of memory a frame, on every replica and in every checkpoint. Rejected on paper |
| On disk, chained by address | 12 bytes an address, but a random read for each frame of a mass import. Rejected on paper |
| Read them back from the verdict feed | It has them already, but among 90,000 reports a second, so it lasts 15 minutes |
| A third feed, with a bit a frame in the state and 4 bytes in the leader (chosen) | Checkpoints, snapshots, trimming and mending came with the feed. One re-key scans an array, and a mass import reads the feed in order |

The leader's index is not replicated. It is built at the first retry of a term, by reading the feed once.

A feed frees only its start, so one stranger at the front would pin a delivered fleet's frames for 72 hours. When under half
of the stored frames still wait, the leader moves the oldest to the end. That restarts their 72 hours, which harms nobody.

## What survives an election

The first idea was to replicate nothing, and let a new leader try every frame again. By estimate that is 90,000 failed tag
trials a shard at 0.1% strangers, and three days of plain's income. So the state has a list of due addresses, and the leader
moves a low-water mark along it. Its retries and searches are soft, and each holds the mark back until it ends.

## The far search

The plan was a cursor in each session's row. It is wrong on a shared address: a stranger's frame moves the cursor past the
meter's true counter. And the budget was the real limit, since 27 million year-old meters need 3.7 billion trials, or 7.6 hours of all of it.

A search that only gives a *lead*, which a second frame must confirm, delivers nothing by itself and so risks nothing. It is then
limited by CPU alone. The paid search stays for a lone frame, with 2% of the budget instead of 15%. On one shard's part of the 3 million
meters, all 62,500 delivered both readings in the second round, for 318,000 charged trials.

## What the property test found

It mixes frames, imports, elections and failed reads on two shared addresses. Each of these left a reading waiting for the meter's next frame:

- A plain frame was checked just before its import was applied, and stored just after. Its predecessor had by then been delivered alone.
- A lead was still called a lead after the meter's counter had reached it by another frame.
- Searches were limited to an address's four newest frames, and a stranger sent all four. A search now takes turns among 16.
- Failed reads backed off like an empty budget, for minutes.

## Counters from an export

A network server's export has a counter past the plain frames that it saw, so the documented rule would close just the frames that
were kept. At first they were delivered only for a re-key, and an added meter's counter was taken to mark the handover from an earlier system.
But a fleet that is imported late, from an export, then lost all that it had sent, though each frame had been acknowledged. Nobody who
sends frames to a cluster expects that. They are now owed for any address and key that the cluster has never had, so no counter of its own reopens.
Opening those counters for good was simpler, but changes what `next_fcnt` means for later frames.

A corrected EUI starts at its ended twin's counter, as the same meter would if it were removed and imported again.

The list of what is owed lasted an hour. For a first import that is 562,500 entries a shard in every checkpoint, and too short for a setting that is
corrected next day. An entry now goes with its address's retry, or stays for 72 hours if frames still wait there.

## Behind slow commits

On machines 200 to 400 ms apart, kept frames came up to 70 s late, all at the instant of an election. The leader worked on them only while at most
four entries were on their way, and live traffic alone kept twenty there. The limit is now on its own bytes.

Retries then ran during a flush too, and `lateimport` at once saw a reading out of order. A retry that had read its frames before the lowest came was
settled after the import. With an export's counter that would have lost the lower frame. A retry now leaves such an address to the next.

## Owed frames in any order

What was owed was one range, which each delivery closed up to its own counter. A frame that was proven later, and lower, was lost: after a corrected port or length, or far below the others.
A test of four runs, 25,000 or more counters apart, found a second cause. The far search ended once the meter had been found, so 2 of 8 readings came for `plain` and 4 for the rest.

| option | trouble |
|---|---|
| Deliver nothing until every frame at the address is settled | One stranger holds up the meter for 72 hours |
| Put the owed counters in the table of gaps | It opens them to any later frame, and may drop them |
| **Note the runs that have been paid** | Chosen. 8 bytes a run, and never more runs than frames |

The search now goes on while a meter at the address is owed anything. That is more background work for strangers' frames after a late import, within the same limit of CPU. It was not timed again.

## A lone old frame

A frame with a tag, over 128 counters behind, needed the far bucket or a neighbour. With the bucket empty it was `bad_tag`, and if it had no neighbour it expired.
A retry now pays for a meter's four latest unused counters as for the window. It is set off whether or not the frame matches, or it would be a free trial.

## The alert

It fired while any frame had waited 48 hours, so one neighbour under the prefix kept it on for good. Nothing tells a neighbour from a meter that was left out.

| option | trouble |
|---|---|
| Warn once for each address | Among 27,000 strangers some address is always new |
| A list of addresses to ignore | Work for the operator, without end |
| **Warn if more expire in the next day than did in the last** | Chosen. The margin is an eighth and four standard deviations, so with no strangers one frame is enough, and among many a few meters go unseen |

## Measured

`benchmarks/lateimport`, 1 million meters with 8 frames each, newest first, into three local nodes of 4 cores with no meters, on a
32-core machine at a load of 15 to 40. One run each. Every reading was checked, and came in its meter's order.

| fleet | flush | import | import's start to the last reading | memory of a node, kept / delivered |
|---|---|---|---|---|
| `lean` | 27 s | 4 s | 27 s | 590 / 1,190 MB |
| `plain`, a node killed as the import ends | 27 s | 6 s | 27 s | 580 / 1,170 MB |
| `lean`, a year old, no counters | 28 s | 3 s | 147 s | 610 / 1,120 MB |

The 27 s is close to the leaders' own limit, about 330,000 frames a second, which leaves room for live traffic. The memory was not broken down.

`BenchmarkCleanReports` before and after commit c0ebd18, in ns a report, medians of five alternating runs that spread by about 10%:

| | one meter at an address | eight |
|---|---|---|
| `lean` | 1,923 to 1,879 | 2,656 to 2,855 |
| `plain` (the benchmark with its profile changed) | 1,476 to 1,524 | 2,187 to 3,503 |

Plain pays for trying every meter at the address: see [plain-risk.md](plain-risk.md).

## A late import, timed

A million meters with 8 kept frames each were all delivered 27 s after their import began, or 147 s if year-old and with no counters
(`benchmarks/run.sh lateimport`; three local nodes of 4 cores on a busy 32-core machine, one run each).
