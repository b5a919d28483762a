# A simulation that finds what nobody listed

## Problem

The [simulation of whole clusters](simulating-clusters.md) passed 100,000 runs of a release that lost kept frames in three ways, and overwrote committed readings after one
restored disk. It missed six of ten bugs that a review planted. The audit could see all of them. The traffic could not cause them: each meter sent a frame or two, from counter 0,
and no run lasted a minute of shard time.

## Meters' lives

| option | outcome |
|---|---|
| A scenario for each bug | Not built. It finds the bugs that are already known |
| A few scripted stories, such as a late import or a corrected EUI, drawn at random | Not built. The losses lay where two stories met |
| **Groups of meters take random steps, and a model works out what is owed** | Chosen |

The hard part is the model. I first meant to list when a reading is owed. The reverse is safer: every frame with an acknowledged clean copy is owed, and each excuse is a named rule
that a run counts. A rule that I forget then gives a false alarm, which I see, and not a blind spot. Each seed also drops some kinds of step or fault and makes others four times as
likely, since a little of everything reaches no limit.

Not all of it is exact. Where the shards say that so many kept frames found no room, that many missing readings are excused, whichever they are. A run whose verdicts aged out unread cannot miss a verdict.

## Days of shard time

Shrinking the 24 and 72 hours would have needed a setting for each, and would not have caught a day that is counted from the shard's beginning. Instead every node's clock leaps, while the world's stands still. Two things went wrong:

- A sync that spanned a leap had taken three days, and its node was unfit to lead for 20 s. A leap now waits for idle disks.
- A step back of the time of day stalled the pulse, but only here. The pulse relies on the monotonic reading in a `time.Time`, which the simulated clock lacked. It now has one.

## Faults

Random faults, one after another, almost never give the five steps of the restored disk that overwrote readings: by my arithmetic, 1 in 2,000 tries. But those steps are one case of what consensus rests on, that two
majorities share a node which remembers. So one kind of episode picks such a node, lets it go on with a second and then with the third, and upsets it at random before each. With that fault put back, four versions of the code first failed at seeds 62, 16, 6 and 46, which was too near to missing it. With such episodes twice as common, 4 of the 66 default seeds catch it.
Likewise power now fails just as a station gets an acknowledgement, and not at any time. A replica that answers one record early is stopped at once by an assertion in consensus. Without
that assertion, about one seed in 40 loses a report. Cutting the power at the commit itself, with nothing unsynced left on any disk, seemed sure to do better, and caught it in none of 66.

## Looking inside

Replicas are compared at equal indexes. Of the 14 bugs from the review and the release, 5 are now caught that way, by a shard's `Check` or by reading its kept frames, within seconds of the cause and with no luck needed afterwards.

## What it found in the product

| fault | in |
|---|---|
| Kept frames over 1,024 counters behind were never tried again, and 16 hopeless frames hid all others at their address | The release |
| Owed frames were lost if their meter was removed just after its import, and added again | The release |
| Correcting an EUI closed counters that were open | The release |
| A repeat of an early frame was called `counter_reset`, and then so were all of the meter's old frames | The release |
| A far search listed 4,096 counters for each 256 trials, outside its budget: 30% of a run's CPU | The release |
| A frame in an unexpected profile was tried only very near its meter's counter | New code |
| A Retry that began between two far frames used up both their hints, and neither was searched again | New code |
| A profile became the expected one after the only Retry that would have tried its Window | New code |
| One lead of a far search displaced another in an unexpected profile, so a pair of frames waited for good | New code |
| A kept frame changed its meter's station without marking the row, so a restarted replica differed | New code, within minutes of its arrival |

All are mended, the second, third and fourth only from format level 3. One limit is left, and the model names it: a lone kept frame that only an unpaid search can find waits for a second one near it, and expires without.

## Bugs that were planted afterwards

Thirteen were written once the runs were built, in consumers, intake, packs, snapshots, history, marks and the shard. Nine were caught at once.

| missed | why | now |
|---|---|---|
| A session that moves to another row loses its gaps | Rows hardly ever moved | Some meters are registered first and soon removed. Caught |
| History ages by the time of day | Clocks were stepped by days, and history lasted longer | Clocks are wrong by years. Caught |
| A snapshot lacks the kept frames | Probably harmless here: the replica fetches what it lacks from its peers within a second | Not in the list |
| A mark vouches for a disk whose log is older | [Two checks each stop that](tests-seen-failing.md#a-planted-bug-that-went-unnoticed), and one alone was taken out | Planted in both. Caught |

So a new bug of this size seemed to have about two chances in three of being caught by the default run. [A larger sample](many-seeds.md#fresh-bugs) gave one in two.

## What no seed reaches

With 40 seeds, the runs enter 82.5% of the statements of the shard, the replicas, the server and the stores. At that time no run vouched for a disk, erased a meter, corrected an AppSKey,
released a subscription, asked for accounts, history or an explanation, or had a second reading length. [They now do](many-seeds.md). None backs up or restores, or has a malformed report. Those rest on other tests.

## Cost

The first version took over 2 s a run, on a busy machine.

| change | share of the profile before it |
|---|---|
| A far search lists only the counters that its step will reach, and most runs end it after 128 wraps | 25% to 37% |
| Models are fitted only in the runs whose readings are predictable | 10% |
| The search's room is 8 MB or less, and not 75 | 3% |
| No huge pages, which each start of a node cleared | 5%, of which over half came back as page faults |
| Waiting tasks lie in one array, and a context that many share is asked once | Polling fell from 14% to 10% |

The profile is now flat. With 100 seeds of each kind, the default run took 718 CPU-seconds against 452 before, once each on the same 16 idle cores. So it now has 66 of each, which deliver a third more readings than the 100 did. Old and new alternately then took 380 and 309 CPU-seconds, against 425 and 420. A random run takes 1.3.

## Why `TestStalledConsumerFillsOneDisk` stuck on 2 of 25 seeds

On the scenario's own 7 MB, 25 new seeds passed with today's traffic. On 5 MB, three failed before the test stopped, and a listing of two of those disks shows why. Each was full to its last byte with nothing left to trim: 2.4 to 3.2 MB of log, 1.5 to 2.2 MB of tables, and no spare file.
A replica that catches up takes 256 KB of entries at a time, which is most of such a disk's reserve even before they are written out as feeds. Its log can be released only by a checkpoint, and that needs room to write the tables again.
So the node waits until its disk is made larger, and its alert says rightly that the disk is too small. Nothing is lost. The least supported disk is 20 MB for a shard, and its reserve holds five such messages. This is not mended.

## What 49,250 new seeds found

Commit 38a046d ran 49,250 seeds of a planned 50,000, each with single and with overlapping faults. Of those 98,500 runs, 31 failed. None gave a wrong or doubled reading, or lost one that had been delivered.
In 15, a kept frame that was owed never became a reading. Every failure was run again alone with added traces. Almost any change gives a seed another run, so a seed that passes after a change proves little without its trace.

| runs | seeds | failure and cause | whose fault | how sure |
|---|---|---|---|---|
| 3 | Overlapping 6440809, 6451492, 6571916 | A kept frame is never tried. It found the far searches full, so its address was postponed. The Retry began before the frame's entry was applied, saw nothing, and no other followed. The usual room is 65,536 frames. | The product's. **Mended** in 84e0bc7 | Proved by traces, and by `TestFarFramesThatFindTheSearchesFullAreTriedOnceTheyAreStored`, which failed first |
| 9 | Single 6500520, 6500775; overlapping 6580544 | Kept frames are never found. They are in a profile that the meter neither sends now nor is registered with, and over about 16,000 counters behind. Such a search stops after 64 wraps, and the model knows no such limit. | A deliberate limit of the product, which the promises did not state. [Mended later](kept-frames-that-were-never-found.md) | Proved: the distances fit, and all nine pass with 128 wraps |
| 3 | Overlapping 6401475; single 6462019, 6582260 | Kept frames are never read. At an address with more than `MostGathered` frames, a Retry reads only each station's oldest, and those that stay there hide the rest. At the usual limits that takes 131,072 frames at one address, and 8,192 from one station. | The product's. [Mended later](kept-frames-that-were-never-found.md) | Inferred. The last Retries read 281 of 695, 413 of 543 and 920 of 1,068 frames |
| 1 | Single 6530538 | Five kept frames come up to 18.5 s late. Dozens of sessions at one address used up the risk budget, and the pause between Retries doubled. | The product's, by design | The trace shows starved Retries. That they delayed these five is inferred |
| 1 | Single 6462231 | One kept frame comes 10.8 s after its keys. | Not known | The cause was not found |
| 2 | Overlapping 6440008, 6451557 | Just after it starts, a node refuses an import because the upgrade is not final, though it is. Its stored topology is old: a full disk had refused the new one, which is not written again, or the disk was restored. | The product's. Nothing is lost. Mended later | Inferred from the logs, which name the node |
| 8 | Single 6560011, 6470966, 6490861 | Verdicts look late. A leap ages out unread ones, and the simulated reader waits until all three holders say so, while one is away. Package `client` reports it after one round. | The harness's | Proved: traces show the wait, and all eight pass with a reader like the client's |
| 1 | Overlapping 6411204 | Verdicts look lost. They had aged out in a leap, but a stale replica had just told the reader that it was at the end. | The harness's | Inferred from the trace |
| 3 | Overlapping 6420829, 6511309, 6512076 | With under 300 KB for waiting copies, a damaged backlog is refused so often that the last minute ends while it is still being admitted. | The harness's | Inferred from over a million refusals in each. All three pass with 8 MB |

Raising the 64 wraps to 128 would have passed these seeds only because the simulation's meters stop at 20,000 counters, so it was not done.
A second batch, on 84e0bc7, found one crash in its first 35,000 or so seeds. [Making many seeds pass](many-seeds.md) has its cause, what became of the rest, and what has been added to the runs since.
