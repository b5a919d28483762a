# A cold session forgot its oldest unused counters

**Found** by a model, comparing the manual's limits with promise 3.

**How it showed.** A session with 5,000 separate unused counters went cold, and the frames of the oldest were then too old. A meter that sends every 10 s and loses 5% has 2,000 in under five days.

**Cause.** The counters had to fit one record of the archive.

**Fix.** From level 6 they go on in further records, whose names have a part's number beside the key's print.

**Cost.** About 2 bytes for each run, on disk. The limits of a live session's table bound that.

**Test.** `TestAColdSessionForgetsNoneOfItsUnusedCounters` in `internal/core/shard`.
