# A check of the second pass, and of the queue for kept frames

The tester was a model that wrote none of the code. Runs had three real nodes on four shared cores, and each figure is one run.

## Finds, all fixed

- [Intact frames that still found no room were dropped.](../bugs/second-pass-drops-intact-frames.md)
- [A backlog's lone copy was not searched again.](../bugs/lone-backlog-copy-not-searched-again.md)
- [A new meter's open counters drowned its next one.](../bugs/open-counters-drown-the-next.md)
- [Prompt keys overtook a copy that another shard held.](../bugs/keys-overtake-a-held-copy.md)
- [A pass moved on after shed searches, and repeated its first round's work.](../bugs/shed-searches-end-a-pass.md)
- [The queue for kept frames never came to rest.](../bugs/retries-never-rest.md)

## The changed tests

- `TestSpooledCopiesOfOneTransmissionArriveTogether` demanded a means, and `TestSpooledCopiesOfOneTransmissionMeet` demands the readings. But it passed with the search for siblings by time taken out, which is what a real outage needs. `TestALateCopyFindsItsSiblingBeyondTheRecentVerdicts` now covers that.
- `TestFramesOfANewRangeAreRepairedAfterAnOverload` is as strict as the test that it replaced. It wants 24 readings from a cluster, where that wanted one candidate.
- `TestAFrameThatRepairIsUnsureOfWaitsForItsKeys` is stricter, with real repair, failures and splits.
- `TestFramesOfANewRangeAreKeptBehindOtherNetworks` wants the same two readings, but its rig stands in for the node's part. Real nodes delivered all of such frames, below. They wait for the history, and not for 72 hours.
- No promise was narrowed. The advice for `damaged-address-before-keys` was too hopeful, since a busy shard gives 1,024 verdicts before any pass is read.

## What found nothing

- 20,000 to 60,000 intact `full` or `plain` frames of a new range, with 1 MiB of room, all came after an import with no counter or a later one.
- Nodes built with `-race` reported none in two runs, in which one was restarted or wiped some seconds after the late copies or keys. No reading was wrong or repeated.
- 1,500 meters were erased and imported again while their pass ran. None of their readings was served.
- A live storm recovered 3,010 of 4,026 beside a pass, and 3,015 without. Each node took 50 to 110 MB more.
- Three in four of a real agent's 16,000 spooled frames were strangers' under the fleet's prefix, with 256 KiB of room. The fleet's all came in 38 s, where the agent's pace alone needs 32 s.
- By reading, every trial of a pass is charged to the same buckets as a live one, so the cap's sum stands.
- The guard against a node that dies in a search is sound. No test needed it, because a node that returns at once ends the leader's term. `TestASecondPassOutlastsANodeThatDiesInItsSearch` fails without it, in 3 of 20 seeds.

## Left for others

A pass is costly in risk: about 70 failed trials a report in a storm, so it can spend all of repair's income down to half of its savings. Each node also searches the newest verdicts of all shards, so those are searched once for each node.
By reading, a round takes an incomplete page if no other replica answers. Live reports' waits, 27M meters and a long general outage were not run.
