# Which erasures a report precedes

**The problem.** One shard takes a report in, and its frame may verify in another, seconds or days later. Five paths each guessed whether its meter had been erased in between, by three means: a flag for "some erasure since", the seconds in the search, and a flat 15 s.
The leader decided some cases and the entry others. Each mend moved the error to another path.

**How I knew.** These failed on the shard's rig, on 0dcef1fb.

| case | result |
|---|---|
| A meter is erased, sends two frames, another meter is erased, and a second pass offers them | Neither was delivered. |
| A second pass keeps an erased frame, and 4 days pass between the leader's decision and its entry | It was delivered. After 1 hour it was not. |
| A meter is erased and returns while another's copy is held | Its verdict was withheld. |
| A copy waits in the search while its keys pass to another meter, its frame is kept, and the first meter is erased | It was delivered to the second. |

The last came from reading 7016853d. That commit was right for what it set out to do, but it dated a kept frame only if the leader had already seen an erasure, and not for a handover. It also left the second pass with a date that was counted back from the entry, which is the second row.

**The options.**

| option | finding |
|---|---|
| Leave every second pass to the marks, which go by the time of day | A wrong clock lets an erased frame through, as [an earlier trial](bugs/search-outlasts-erasure.md) showed, and an uncertain time loses a new one. |
| Send how long ago the next erasure came | A shard's clock loses the time since its last entry at each restart, so two shards disagree by hours. |
| Name the next erasure by its meter | Erasing that meter again moves it, and calls that overlap reach shards in different orders. |
| Send the meters that were erased since | There can be 100,000. |
| **Number the erasures alike in all shards** | Chosen. No clock takes part. |

**How it works.** An erasure already went to every shard three times: to check, to list and to finish. Each answer now has the shard's epoch, and the next command names the latest. So whatever a shard had when the call began lies in an epoch that the erasure ends.
A searched copy carries its epoch through strays, advertisements and candidates into the entry. `Epochs.Date` turns it into a time of the applying shard, and `isErased` decides as it always did. The leader decides nothing at level 5.
The wait is still sent, since a handover of keys has no epoch. A repaired frame's entry grows by two bytes, and by one more for each 128-fold of epochs beyond the first 127. A clean report's does not grow.

If the shard has forgotten an erasure that covers the epoch, which takes three days, the frame's reports are flagged and left to the marks. I first meant to drop such frames. But a shard that had missed an erasure would then have lost every repair in other shards.
For the same reason, a leader whose shard stays behind its node's other replicas for 5 s writes an entry that begins their epoch.

**Verdicts.** The known fix was a mark on each verdict that an erasure spares. One bit cannot say which of two erasures in 5 s spares it. So it went the other way round: an erasure's verdicts end where it is applied, and a copy that it finds held is stored as withheld when its verdict comes.
A second pass still needs to tell the unexplained verdicts of those seconds apart, since their addresses may be damaged. Held copies are given up in order, so the end is now fixed within an entry. Only a verdict that was never held needs a bit.

**Old logs.** An erasure that names no epoch follows the old rules, so the frozen samples of levels 4 and 5 replay unchanged.

**The test.** `shard.TestAnErasureTakesAllThatWasHeardBeforeItAndNothingElse` runs two shards through live reports, backlogs, repairs at any time, second passes, erasures, returns, restarts and suspensions. It passed 15,000 runs. Taking out either bound of `Date`, the flag for a forgotten erasure, or the withholding of held copies fails it within the usual 100.
It did not find that the registry took the missing answer of a split's pending child for a shard of level 4. Reading did. It also found that each kept frame would have indexed all erasures again, so lists with the same erasures now share an index.

**A second look.** Each of these failed a test of its package first. None was shown on real processes, since each needs a moment of an upgrade, or minutes to days of a shard's clock.

| find | mend |
|---|---|
| While only some shards were at level 5, an erasure named no epoch. A copy that one of those had numbered then counted as later than it. | The call fails as unavailable until all have risen, and the client repeats it. Naming the epoch anyway is not enough, since a shard of level 4 cannot store it, and may rise before the copy comes. |
| The list drops a handover that no kept frame precedes, at the next one. A frame from before it that a second pass then kept was delivered to the heir, though the former meter was erased. | The ended session's row still has the handover's time, so keeping such a frame lists it again. Listing all handovers for three days would have changed the replay of old logs. |
| A second pass dated a report with an uncertain time a year back, so before every handover. | No guess is later than its report's coming, so it bounds the wait like any other time. |
| A `KeepAgain` of 0dcef1fb that said "long ago" meant 72 hours, and was now read as "before all". With an older erasure still listed, a replay lost two readings that had been delivered. | It has its old meaning again. |

The last came from reading. 1,000 random logs and their images from 0dcef1fb, a third of which began at level 4, had replayed to the same bytes even before the mend. Only a log that was written for the case differed.
The release check excused the verdicts of 10 s after an erasure, and also every later one that showed an erased meter's address, so it could not have seen a verdict withheld wrongly. It now excuses only what was heard before the erasure returned.

**A restore named no epoch.** The strict check passed `backlogs` and `single`, and failed `restore` on seed 2249068155: 194 acknowledged reports of returning meters had no verdict. A restore repeats erasures without the registry, so they followed the old rule, and stayed open while the backup's copies were held.
Those are the seconds in which stations send everything again. So nearly all of such a meter's verdicts since its erasure were withheld, and a second pass recovered nothing from them either. Its other readings were delivered.
An erasure's record now has its epoch. Each shard's own next epoch would not do, since a backup's shards may be in different ones, and are restored one by one. A record of an earlier build has none, and is repeated as before.

**Handovers end epochs.** A second pass dated a report against a handover only to a step of the feed's ages, 7 minutes by default, so the former meter's erasure took the heir's first reports.

| option | finding |
|---|---|
| Go by the time of day | It leaves 15 s and the round's length, and a wrong clock lets an erased frame through. |
| End the epoch in the handover's own entry | Another shard may already be in the next one, with reports from before the handover. |
| Ask every shard before each import | Only the shard knows whether an import hands keys over, so all would pay. |
| **End it afterwards** | Chosen. The result of a put or a removal asks for it, and the registry finds the latest epoch and has every shard begin the next. |

A shard lists that as an erasure of nobody, which brings the places in the feeds, the held copies, splits and images with it, and needs no new format. Logs without such an entry replay as before.
A shard that catches up now lists one too. It used to give all its stored reports the new epoch, which would have dated the former meter's after the handover. Reports that come during the call still count as the former meter's.

I took that for the whole fix, but the simulated cluster then recovered only 8 of the heirs' 24 readings. An erasure withheld every unexplained report that showed the meter's address, up to the erasure and not the handover. Such an address now goes to the handover's entry in the list.
The property test now passes keys on. It showed that a meter's erasure cannot stand in for the handover's entry, since a repeat moves it. It excuses a backlog that crosses a handover, and the second and third cases below.

**A second look at handovers.**

| find | mend |
|---|---|
| A handover that waited for a shard held up every put in its own. On six processes with one shard of six down, 44 of 60 ordinary imports succeeded before six handovers were tried, and 21 after. | Only a command that names the handover's address asks for the epoch, and 44 succeed. A split shard then answers just as an unsplit one, so that test needs no excuse. |
| The erasures of nobody shared the 100,000 places with meters'. In a full list, the second handover failed for three days, and so did a repeated erasure. | Each kind has 100,000 places. With no bound, each call would copy an ever longer list. |

On three processes, 200 imports of one meter each took 2.3 s with handovers and 1.3 to 1.5 s without, in three alternating rounds. One call for 3,000 meters took 70 ms and 34 ms.
The property test as it was before handovers passed 3,000 runs on the new code.

**What is left.** These are [known issues](../docs/known-issues.md).

- Erasures from before level 5 share one epoch and leave no mark. A round's limit of 12 hours and a report's of two days still guard them, and a suspension of days during a search can outlast that. Dropping such frames by their wait would lose other meters' old backlogs.
- Only the former meter's ended row ties its erasure to an heir's session. That row goes after three days, and the marks take over only once the erasure is forgotten. A search that is suspended into that gap delivers the erased frame. The property test found this, and it shows without the handover's epoch too.
- An erasure still withholds the heir's unexplained reports in a sealed shard, which has no sessions to tell of the handover, and once the handover's entry is forgotten. Its mark is also dated back to the handover by the shard's clock, so after an outage it covers some of the heir's backlog. The expected failure shows that last case.
- Another call can end an epoch in the report's shard before a handover, and in the keys' shard after it or in the same entry. `Date` then puts the former meter's report after the handover. An erasure could always be that other call, and now a handover or a shard's catching up can too. This was shown on the shard's rig only. The keys' shard would have to store which end of an epoch is the handover's own, which needs a new format.
- A shard that begins again is in the first epoch until its second look at the others, and a test confirms that a returning meter loses a repair from that time. A second pass no longer makes up for it, now that stored reports keep their epoch. Joining at once would not help a node with no other replica. The accepted loss would have to bring the epoch along, which was not built.
