# Misheard copies stop an old backlog

**Found** in [a run of 27 million unmodified meters](../runs/unmodified-fleet.md#what-the-365-trials-were), whose charges were far above its income.

**How it showed.** A copy that passes the radio's CRC with a damaged MIC is free for its sender, by the refund. But it is also a real trial for each neighbour at whose open counter it falls, and a first import leaves all lower counters open.
Under `symbols` that is about 2 trials a second, by arithmetic from a smaller run, and the bucket for counters over 512 back earns 0.0013. Strangers at 0.1% of the traffic add about 7, by arithmetic. Once the bucket was empty, such frames were kept, and could expire.

| what was considered | finding |
|---|---|
| A test for the neighbour | Its MIC is uniform, so that costs 1 on average too |
| No charge if the MIC is near for the sender | That shows a station the sender's byte, with no noise |
| The same once the sender's counter is used | A lone misheard copy leaves it open, and a restore opens it again |
| No such ground for a frame whose counter another meter expects, with a receipt that voids those trials for good | It would lose one true old frame in 2,500, even with a full bucket. And strangers would empty the bucket all the same |
| **Rank the guesses by how well the frame's wait explains its counter** | Chosen |

**Fix.** A frame that is 600 readings behind was heard days ago, and its report says so. Misheard copies and strangers are nearly all live. So a guess must leave 3% of the bucket for each doubling of its depth over the readings that its wait explains, at 15 minutes each, up to half.
Live frames take the upper half. Below that, the level settles where the backlogs' own failures equal the income, as it does for long jumps.

The proofs do not change. The rank depends on no MIC, and a trial that would be believed is charged as before. A station that lies about its times gets only what it could spend before.
The wait is the one at the frame's arrival. Were it counted up to each look, the kept live copies would pass for a backlog after two days. A report whose time is uncertain gets the benefit of the doubt.

**Tests.** `shard.TestMisheardCopiesStopNoNeighboursOldBacklog` and `verify.TestOtherMetersFramesStopNoOldBacklog`. Both failed before. The second plays ten days at the rates above, with 1% of them in backlogs, and each old frame of a meter that sends every 5 to 60 minutes is believed at once.

## A review

A model that had not written the fix checked it against [the arithmetic](../../docs/risk.md#plain). No income or opening balance changed, and one function decides both what is believed and what is charged, so the cap stands.
A look dates a frame's arrival up to 5 minutes early, so a match that sets one off gains no better rank than the failures had. The wait does grow if the frame's 72 hours begin afresh, or the whole cluster stands still. A look then charges the failures at that rank too.
The earlier expected failure had a frame with no wait, 3,000 counters back. That still fails, and is the case that is listed below, so the tests hide nothing.

## Frames beside a reading

A frame that is overtaken by a jump of its counter lies further back than its wait explains, and so does that of a very fast meter. The figures here are arithmetic, for 9 failures a second on about 30,000 open counters, with 1% of them in backlogs.

| idea | finding |
|---|---|
| Believe a kept frame as it expires, since it has waited longest | Every stranger's frame gets that far too. That is 0.066 wrong deliveries a year, or 66 times the cap |
| Believe every frame of a backlog | 0.09 trials a second, against the bucket's income of 0.0013 |
| Go by each meter's registered interval | It does nothing for a jump, or for a meter that has none |
| **Give the best rank to a backlog's frame that lies within 32 of a closed counter** | Chosen. With 100 such counters a meter, that costs 0.0003 trials a second |

It holds only as a frame arrives. Otherwise a match could wait for its neighbour to be delivered, while the failures beside it had paid nothing.

## What is left: `lone-frame-far-behind`

Such a frame still needs a second one if none of the 32 counters on either side had been delivered when it came, or if it was overtaken within 10 s. Nothing but its MIC then tells it from a stranger's, and the first two rows above give the price of believing that.
