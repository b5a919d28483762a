# A list with wrong keys can make sound meters' lone first frames expire

**Found** by a model, following up a wait in the [check of appeals](../runs/check-of-appeals.md). It is open.

**How it shows.** Meters with wrong keys each send a `plain` frame, and are not corrected. Then 50 sound meters each send one, and no second. These are single runs of one shard, on a simulated clock.

| shards | wrong keys | sound frames delivered, through one station | through 30 |
|---|---|---|---|
| 12 | 400 | 50 | 50 |
| 12 | 4,000 | 24 | 47 |
| 384 | 400 | 2 | 49 |
| 384 | 4,000 | 7 | 7 |

**Cause, from reading.** Only a paid trial tells a sound frame from a wrong key's, and the looks at silent meters spend each refill on both alike.

**What was considered.** A longer wait, as for [far frames](strangers-spend-the-savings.md), was not built. In five of the six runs that lost frames, none came after the first day, so it would hardly help. Paying first for those that match would pass the cap.

**Related leads.** Meters in step at shared addresses, heavy damage for days, and over 120 shards can empty the same buckets. [The manual](../../docs/risk.md#damage-that-the-radio-misses) lists those. They need a fleet of millions, and were not run again.

**Test.** `TestALoneFirstFrameOutlastsAListWithWrongKeys` in `internal/core/shard` is an expected failure.
