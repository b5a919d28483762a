# New seeds after the fixes

A model ran 17,819 single-fault and 17,988 overlapping runs of the whole-node simulation, while fixes were still landing. In all, 47 failed.
From bb23cacf on, the runs also had backups, refused reads and deletes, equal FOpts, equal damage and radio loss.

| commit | first seed | single | overlapping | failed |
|---|---|---|---|---|
| 001dc447 | 73000000 | 1,895 | 1,843 | 6 |
| 3a8a4c8c | 73010000 | 2,399 | 2,394 | 9 |
| 608b5cd7 | 73020000 | 2,299 | 2,354 | 5 |
| f2543603 | 73030000 | 2,045 | 1,996 | 7 |
| bb23cacf | 73040000 | 1,706 | 1,740 | 11 |
| 7ca4e8d1 | 73050000 | 1,996 | 2,124 | 7 |
| b1a7f7f6 | 73060000 | 1,893 | 1,878 | 0 |
| 4a60c31f | 73070000 | 1,249 | 1,280 | 1 |
| c889cefa | 73080000 | 269 | 266 | 0 |
| 906e4368 | 73090000 | 1,744 | 1,785 | 0 |
| 11b74a75 | 73100000 | 324 | 328 | 1 |

An `o` marks an overlapping run.

| cause | seeds |
|---|---|
| A backlog was [taken for a restart](../bugs/young-synced-restart-unnoticed.md), and its counters were closed. The nine of 3a8a4c8c pass with that closing taken out, and the others had the same verdict. | 73001299, 73001749, 73001859, 73001573o, 73001645o, 73010087, 73010191, 73011029, 73011042, 73011934, 73011076o, 73011627o, 73011900o, 73012076o, 73020108, 73020554, 73020939o, 73022288o, 73030162, 73031269, 73030298o, 73031459o, 73031959o |
| A pending session [took another's header](../bugs/pending-follows-wrong-header.md). | 73031386o, 73031646o, 73041385o |
| An erased meter's frame was [rebuilt from another shard's copy](../bugs/erased-frame-rebuilt-again.md). | 73000901 |
| Kept frames [at a crowded address](../bugs/crowded-address-repeats-trials.md) took minutes. | 73040450 |
| An open was [refused at a split](../bugs/refused-open-at-a-split.md). | 73041279 |
| A kept frame came 12.8 s after its keys, while half of one node's opens of its feeds failed. | 73070733 |
| An export waited for ever on a group that had stopped. The first was traced, and the others ended alike. | 73040276o, 73041360o, 73041663o, 73050240o |
| The model missed places that were lost during a first import, or in a sealing entry. | 73040127, 73041110, 73041647, 73040821o, 73051596, 73051639, 73050493o, 73050926o, 73051453o |
| The model missed that two leaps can come with no entry between them. | 73021772o |
| The harness did not expect a node to exit just after its disk's refusals had ended. | 73051293o |
| One node's read failed at a split, so its child lacked a block of kept frames. It said so, and could not mend that while its disk went on failing. The other two nodes had no damage. The check came 0.1 s after the disk was healed, and took it for one that had never failed. It now gives a child 15 s from the last failed read, and `TestKeptFramesThatANodeCannotReadAtASplitAreFetched` stages the case. | 73100209 |
| This too was the pending session's header, and passes with that fix. It passed when it was run alone, because [a run depended on those before it](../bugs/runs-share-tables.md). | 73040842o |

The planted bugs were each hunted until three seeds had caught them, on 5a188c3c. The hardest took 139 seeds of both kinds for that, so a hunt may now take 1,000.

Of about 470 later runs on 8a898b7b, one failed: the single seed 1157. A report of random noise happened to show an erased meter's address, and was rightly erased unread. The model now allows for that, and the seed then passes on that commit.

Of 2,075 single and 1,999 overlapping runs on e707b7a6 and 949583ec, from the seeds 74000000 and 74010000, two failed. Neither broke a promise.
In 74000068o a disk was full and also failed a delete with an I/O error, so its node exited, as it should; the harness now expects that, and starts it again. `TestANodeExitsIfAFullDiskFailsADeleteInItsLog` stages it.
In 74001247o one node was dead, and a second had stopped serving but had not yet exited, with a backup under way. The harness counted that one as sound, and now does not.

The last sweep began at the seed 75000000, on a708a1d8.

| cause | seeds |
|---|---|
| An intact `spread` frame had the verdict `UNKNOWN_METER`, which names no meter. Read as `plain`, its bytes happened to show an erased meter's address, so that verdict was erased unread, as 223 others were. The rule is the same in 03077ee7. The model allowed that chance only for noise and damaged copies, and now also for an intact frame from another address. | 75001144o |
| After a leap, a shard caught up with its kept frames in about 4 s. Its entries were cut at 1,105 bytes, so that took 1,296 of them, and the harness allowed 1,280, which stand for 20 s. It now counts a burst at one instant as 16 entries. With a planted bug that never clears the oldest stamp, the same 10 of 60 seeds fail before and after that change, two of them by this check. | 75001020 |
| A disk's I/O error was [reported as a damaged pack](../bugs/failed-read-blamed-on-packs.md), so the harness took it for damage without a cause. Nothing was lost. | 75012347 |

That sweep had 4,895 single and 5,091 overlapping runs in all.

| commit | first seed | single | overlapping | failed |
|---|---|---|---|---|
| a708a1d8 | 75000000 | 1,215 | 1,280 | 2 |
| 843a7b44 | 75010000 | 2,416 | 2,537 | 1 |
| b3d746f3 | 75020000 | 530 | 550 | 0 |
| 093fb89f | 75030000 | 734 | 724 | 0 |
