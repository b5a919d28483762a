# A check of viewers, external ids, keyless meters and scripts

An independent check, on the real programs as separate processes.

## Found and mended

| what happened | cause | mend |
|---|---|---|
| `tail --cursors F --until 4h` printed 2 of 6 readings, and no later run with that file printed the other 4. `--since` and a changed `--meter` did the same. | A cursor moves past what a filter leaves out. | The times no longer go with a cursors file, and the file names its meters. Stopping a cursor at a time would not do, since a feed is not in the order of its times. |
| The consumer in Node ran on in silence after a restore that undid a split, and stored none of that shard's new readings. | It waited for children that no longer existed. | It begins again at the first shards when the history changes. The steps in docs/api.md had the same gap. |
| If the backup lacked its name, it ended with `NOT_FOUND` once the cluster was opened. | It confirmed only when a cursor moved, so never while the cluster takes a lost name back. | It confirms in each new history. |
| `meters set` said that a live meter had no live session, in 13 of 150 races with `meters rekey`. | The new session was listed, and not yet stored. | The call is repeated: 0 of 150. |
| `#N/A` was taken as an id, and an id with a zero-width space could not be found by its visible text. | | The first is refused, and such marks are taken out. |
| `TestConsumersThatStopReadingHoldLittleMemory` failed under the race detector. | Each stream that began at the oldest record unpacked a megabyte to learn its offset, outside the budgets of memory and cores. With 768 at once the reads outlasted their 3 s, so the streams ended with "the disk does not answer" while the reads went on. | Those who ask together share one read, and a stream that has ended fills no more batches. The test now also fails if a stream ends by itself. |
| Errors of `sim run` and the TLS flags named several flags. | | They name one. |

## Held

- Of 18 commands given a viewer's credential, none changed anything or read a feed.
- Meters with no AppSKey gave ciphertext through a join, a split of every shard and a restore. A key that came later, also for a replaced session, let `meters correct` decrypt their readings.
- Ids such as `=1+1` and `id:7` were stored and found as given, from a list with a title, semicolons and CRLF.
- Of 600 ids, all were found after a loss of two nodes in five was accepted.

## Left

- An index note whose id is gone still outlasts an erasure, and docs/meters.md now says so. A restore has one shard at a time, so finding such notes would take a second pass over all of them. An erasure would have to read every shard's whole archive.
- Cold and disabled sessions with no AppSKey were checked only by reading the code.
- A join that leaves out some of a profile's settings reads them before it lists its session. By the code, a whole `meters set` in between would be overridden for those. That was not seen.

## The tests that were changed

The role matrix now covers every registered call, and the two records' tests only expect one more field.
