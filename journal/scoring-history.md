# Scoring repair from history

**Problem.** `sim score` ran 48 shards side by side, each on its own. History joins them: one set of models and one index
serve all, and a reading may teach only after it is delivered. The score must still be the same each time.

| option | why not |
|---|---|
| One goroutine | A normal day needs 500,000 readings for 20,000 lost ones |
| Models and an index for each shard | Each would learn from a 48th of the log, and fit 48 times |
| Shared state, changed as shards go | The result would depend on the scheduler |

**Choice.** Shards work on a batch while the registry stands still, and its deliveries are applied between batches. A batch
ends before any meter comes twice, so a fleet of 15 meters scores correctly, if slowly.

**27 million meters.** A real index of that size takes 540 MB. Its losses and nearly all of its
false hits depend only on how full its buckets are, so the score keeps a small one equally full. What that misses: chance
matches of a whole fingerprint (about 0.1% of look-ups), and that a fleet of 27 million needs 29 sure bits for a
fingerprint, where the small index accepts as few as 21. So a type with very few steady bits is flattered when its address is
damaged. Meters that are not in the log borrow the type and trace of one that is, so strangers cost what they would.

**Mistakes.** Fits were first spaced by all readings delivered, first ones included, which teach nothing. A log with one
earlier reading a meter then never got a model, and scored 64%. And 16 map look-ups for each address, nearly all beyond the
fleet, were being timed as repair: 81 µs against the old score's 58 on the same log.

**Leaks.** With a leak in every lost reading, the models learn leaks from those recovered. Before the predictor allowed for
leaks, `lean` scored 80 that way and 72 with a model that had seen none. Now it is 82 and 80, the second with the sender given.
