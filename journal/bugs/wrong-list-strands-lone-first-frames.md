# A list with wrong keys can make sound meters' lone first frames expire

**Found** by a model, following up a wait in the [check of appeals](../runs/check-of-appeals.md). It has been narrowed, and the rest is open.

**How it shows.** Meters with wrong keys each send a `plain` frame, and are not corrected. Then 50 sound meters each send one, and no second. These are single runs of one shard, on a simulated clock.

| shards | wrong keys | sound frames delivered, through one station | through 30 |
|---|---|---|---|
| 12 | 400 | 50 | 50 |
| 12 | 4,000 | 24 | 47 |
| 384 | 400 | 2 | 49 |
| 384 | 4,000 | 7 | 7 |

**Cause, from reading.** Only a paid trial tells a sound frame from a wrong key's, and the looks at silent meters spend each refill on both alike.

**What was considered.** Paying first for those that match would pass the cap. A longer wait was at first thought useless, since in five of the six runs that lost frames none came after the first day.

**Fix.** That guess was wrong. A leader now renews a `plain` frame at 60 hours if the budget cannot judge it as a meter's first, whether it matches or not. Every six hours it looks again at the addresses of meters that have yet to be heard, while any such frame may wait.
With one station, all 50 came on the fifth day behind 4,000 wrong keys on 12 shards. No frame of a list that was corrected on the sixth day was lost. These too are single runs.

**Cost.** Each such round logs a step for every unheard `plain` meter, and a new leader makes one. The wrong keys' frames stay until they have been paid for, which took ten days for 400 of them on 384 shards.

**What is left.** Renewals stop at a sixteenth of the room, as for [far frames](strangers-spend-the-savings.md).

**Related leads.** Meters in step at shared addresses, heavy damage for days, and over 120 shards can empty the same buckets. [The manual](../../docs/risk.md#damage-that-the-radio-misses) lists those. They need a fleet of millions, and were not run again.

**Test.** `TestALoneFirstFrameOutlastsAListWithWrongKeys` in `internal/core/shard` has the expected failure, for a shard with no room to renew in.
