# Leads on the figures that changed no code

A model read the code or the notes behind each of these. None was run again.

| lead | what the reading showed |
|---|---|
| After a restore, `status` goes on saying that a consumer has missed readings, once all stations have sent them again. | `health.Missed` ends with "unless it gets them once stations have sent them again". Nothing records whether a consumer did get them, and a station's `done` covers only what it still had. So the sentence cannot be dropped on evidence. It is true, and stale. |
| A backlog can have its meter [named as restarted](backlog-names-meter-in-quiet-shard.md) until the shard's next live frame. | The leader takes the time of day from the freshest report. It also has the node's own, in `Settings.UnixMs`, which could bound that. This was not tried. |
| A new cluster's `status` gives a risk over 0.001 wrong deliveries a year. | `health.WrongPerYear` extends the risk since each node's start to a year. Buckets open full, so half an hour can show a rate that they would not allow for a year. The cap is kept, and the figure is a rate and no forecast. |
| `report` counts a few percent too few retries, and counts a saving when a repeat was unheard. | No station has evidence of a repeat that none heard. The untraced part at 27M meters was not tried. |
| A reading whose time is a guess counts for the day of that guess. | That still holds for the delivered. The losses that it shows are [no longer dated in the future](losses-dated-in-the-future.md). |
| A meter's first reading wipes out what it owed since its import. | `beatKnown` does that on purpose: a list does not say when a meter is fitted. |
| `rescued` is too high if clean copies come over 128 counters late. | The ledger has 128 bits. `rescued_at_least` gives the lower bound, and more bits would cost every session memory. |
