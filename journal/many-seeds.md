# Making many seeds pass

## Problem

Of 98,500 runs of [the harsher simulation](harsher-simulation.md), 31 had failed, and one more had crashed. A large batch is worth nothing while some failures are expected, since nobody then reads the next one.
No run erased a meter, corrected an AppSKey, used a second reading length, vouched for a disk or released a subscription. And nobody knew how many bugs it would catch that had not shaped it.

## The failures that were left

| failure | what I had assumed | what it was | now |
|---|---|---|---|
| A division by zero, seed 8581763 | A beat can outlast its meter's interval | It cannot: `Check` forbids that, and passed at every entry. A replica had failed to load its rotten tables, kept the half that it had read, and surveyed that | A failed load leaves an empty state. The guard against zero is gone, since it hid one symptom of reading unchecked rows |
| A kept frame 10.8 s late, single 6462231 | Not known | A `plain` frame found no room among the kept ones, and was kept 4 s later, after its keys had come. By then it rightly needed a second frame | It is still owed. In runs with little room for kept frames, the fleet's early frames have no deadline, as was already so for other meters. Another seed showed that for any profile: a frame found no room, and a paused node brought its report again 11 s later |
| Kept frames 18 s late, single 6530538 | By design: the risk budget was empty | It was, but only because each Retry spent it on the same 300 strangers, with 200 ways to read each, and never reached the frames behind them | All frames get their near guesses before any gets the rest |
| Verdicts late or lost after a leap | The harness's | Yes. Its reader guessed a verdict's age from a replica that could be stale, and waited for all three to refuse | The age comes from the shard's clock at the entry that wrote the verdict. Only as many reports may lack a verdict as were skipped, where before any number could |
| A backlog outlasts the last minute | The harness's | Yes | The wait grows by what the room for waiting copies implies for the backlog that is left |
| Real clusters warned `readings_lost`, at 80%, with a clean audit | A fault in the accounts | The warning was true. The meters' stories skip up to 65,536 counters at a time. In 30 s of `TestMixedFleet` they skipped 239,745, and the shards counted 241,391 as lost beside 65,027 delivered. The other 1,646 are about what the storm left beyond repair | Unchanged. Each random run now checks the accounts against the counters that its meters passed |

With the new harness on the old code, all eight of those seeds that I ran again pass. That is a proof here, since the harness's changes leave a run the same up to its failure.

For the starved frames I first meant to remember which trials had failed, since repeating one is no new risk. That needs a set as large as frames times meters, and would have starved again just beyond it. The order costs nothing.
Changing it also showed that a run of frames in an unexpected profile was followed only in one direction, because the last match in each 32 counters stood for all. Now the lowest and the highest do.

The accounts can count a gap twice for a meter that is removed and added again. One run called 6,723 readings lost of at most 6,569. The check allows for that, and it is not mended.

## What the new steps found

Vouching, the second length and releases found nothing. Erasures and corrections found six faults in their first 5,000 seeds.

| fault | seed | mended by |
|---|---|---|
| After kept frames were moved to free room, an erasure also dropped the frames that its meter had sent since | Single 11000180 | [Noting where covered frames go](erasing-a-meter.md) |
| The same move let go the frames of an erased meter that had no session | Single 517 | The same |
| A node crashed when it fitted a model to a kind whose meters had all been erased | Single 11000476 | Fitting none |
| A node that had been paused during an erasure served the erased readings | Overlapping 13000835, by a leap | Answering no reader for a second after a pause |
| An erasure returned just before a follower had applied it | Single 57 | Waiting for a status that knows of it |
| A leader that had just been cut off found nothing to correct, after the right key was imported | Overlapping 18001275 | Committing a command first |

The fourth first looked like an artefact of the leap, which cuts the erasure's three seconds short. But a paused process has the same clock, and a scenario with a real pause failed in four seeds of six.
The fifth showed only once every holder was asked for an erased reading straight after the call. The consumers had long passed those offsets.

Splits, in their first 600 seeds, showed one deadlock after a power cut. A replica needed a snapshot of the parent, which was held back until the children had leaders, and those waited for that replica.

### False alarms of the new checks

- An erased verdict may be a report's first, and a paused node can bring a second 14 s later. A report that may have been sent twice has no deadline if a verdict has gone unread since it was heard.
- With small limits and a split, 735 far frames took over the last minute, and all came. Kept frames have no deadline but their three days, so the last wait now fails only after a minute without a reading.
- I first required that no node with a sound disk should mend a feed, or call its log damaged. That failed 2% of overlapping runs. After a power cut, a replica misses frames that it had delivered and trimmed, until it has applied its log again. The warning about the log came after power cuts too, each time for nearly a whole segment, probably one that had been released. Those runs lost nothing up to that point, but an operator is told of damage that is none.
  Allowing only replicas without a snapshot still failed 1 run in 1,000. The check now looks at the feeds themselves, as a snapshot is installed.

## Fresh bugs

I planted two sets, each before looking at what the runs would make of it. The first 20 were in the stores, checkpoints, consumers, the registry and vouching. The next 14 were in sessions, counters and kept frames.
**The default run caught 10 of the first and 8 of the second,** which is fewer than the two in three that I had claimed.

| missed | what the runs lacked | now |
|---|---|---|
| A call that was held up undoes a later one | Such calls hardly ever happened | A copy of a call may arrive seconds late. Caught |
| A release goes back too far; a new consumer starts at the end | No release, and no check of where a subscription starts | Caught |
| A replaced session never ends; its grace is 100 days; kept frames never expire; a suspended session delivers | The model said what must come, and little of what must stop | Each has a check. Caught |
| An empty replica takes the operator's word | Only sound disks were vouched for | Caught |
| A failed checkpoint deletes the old tables; a snapshot lacks the kept frames | The replica mended itself from the others | Damage must have a cause. Caught |
| A mark vouches for an older log | Nothing: a second rule refuses the same disk | Caught with both rules broken |
| A holder's old stream goes on sending | Probably harmless, since its client has hung up | Missed |
| A failed checkpoint frees the log | Probably the replica is rebuilt in silence | Missed |
| A moved session loses its claim to kept frames; a row is freed while kept frames are owed; a frame that moves during its Retry is forgotten | Each needs three rare things at once | Missed by the default seeds |

One bug of the old list, a frame that is kept just after its import and never tried, went unnoticed by 500 seeds near the end. A meter's next frame had nearly always made up for it. Newcomers now send their only frame as they are imported.

Six of these stay in the list, one for each new kind of check. More would cost CI a build each.

The restored disk that overwrote readings was caught by 4 of the 66 default seeds. The episode that leads to it is now more common, and more often begins with a move and a cut link. **It is caught by 9,** so a change would miss it by luck about once in 15,000.

## Cost

The profile is flat, and I found no factor.

| change | share of the profile before it | after |
|---|---|---|
| A process reads its tasks' channels directly, without a `select` for each | 10.5% | 4.9% |
| The table of arrivals follows the search's room, and is not 8 MB at each start | 3.5%, and most of the time in the kernel | Kernel time fell from 7% to 3% of a batch |
| A stream's buffer grows with its file | A fifth of all that was allocated | 0.6% of the time |
| A far search lists gaps only for the ways that it is trying | 4.6% | Not measured alone |
| One run in 100, and not 3, has far searches of their full length | 5%, and the slowest runs by far | Not measured alone |
| The heap has huge pages, now that a node's start clears none in vain | | 169, 177 and 183 CPU-seconds for the default seeds, against 182, 178 and 191, alternately |

The first and third together took 64 seeds from 179 to 166 CPU-seconds, once each. A profile-guided build gave 171, and a ballast of 128 or 400 MB a core 161 and 174, so I kept neither.
Splits, erasures and the new checks have used up the gain: a seed costs 2.6 to 3.6 s, by the machine.

## What 51,832 new seeds found

Smaller batches on the way, about 20,000 seeds in all, found one more fault. A node whose disk was slow while its keys were changed took no entries for good: the group that was due for the new key went first, was not pressing, and so was put off, while another held the log.
No sync then showed that the disk was fast again. It is mended, and `TestANewKeyPutsOffNoCheckpointThatTheLogNeeds` fails without that.

Commit 09e6d40 then ran 51,832 seeds of both kinds, from 30000000 and from 30596000 in steps of 4,000, as a profile-guided build on 184 cores for 13 minutes. **Of those 103,861 runs, 5 failed.** None gave a wrong or doubled reading, or lost one that had been delivered. None of the five is mended.

| seed | failure and cause | whose fault | how sure |
|---|---|---|---|
| Overlapping 30654176 | **Two kept frames are never found,** and would expire. Their meter had changed its profile and was imported again 430 counters behind them, at an address that it shares. Two far searches there ended with no match, and none began again | The product's | [Mended afterwards](kept-frames-that-were-never-found.md#the-meter-moved-on-while-the-search-ran): a search missed them if its meter moved on while it ran |
| Overlapping 30598242 | At a crowded address, after three splits, 66 kept frames stand still for over a minute | The product's delay, which no promise bounds | All come if the run waits up to 7 minutes. That a starved risk budget doubled the pause between Retries is a guess |
| Overlapping 30673021 | A node calls itself slow for good, and sends readers to the others. A leap fell within a write that a full disk had stalled, so one sync took eight days, and a quiet cluster has too few to bring the average down | The harness's leap. But a real disk that is full for hours would look slow for a while too | The average was 610 s, 7 s later |
| Single 30677553 | A frame is delivered though its meter was erased. Its station sent it again, and it was kept after the erasure, so it is new data | The harness's, which decides what is covered before the call | Proved by a trace |
| Single 30657661 | A confirmed reading that had aged out is given as erased, just after a restart, where the model expects a refusal | The harness's | It lay below what was needed. That the floor of a forgotten erasure did it is inferred |

After two later mends, bd53c60 ran 900 new seeds from 41000000. One run failed: in single-fault seed 41000495, 14 readings had not come a minute after the load. They all come within three minutes. It fails alike on 09e6d40, and the cause of the delay has not been traced.

Those mends gave each seed another run, and the default seeds then missed the planted bug "frames lose their claim when an EUI is corrected". About one seed in 100 catches it, so the earlier catches had been luck. CI now requires 500 seeds to catch it, which is a weaker demand.
`TestKeptFramesOutlastTheCorrectionOfAnEUI` also stages that case in the default run. The random traffic should still learn to reach it more often.
