# Once a shard has 1,024 spans in doubt, each further one takes in confirmed readings, which a replay then repeats

**Found** by a model, as a tester of release 0.6. It is open, and no fix has been tried yet.

**What it takes.** A subscriber or receiver that fails now and then, and a list that nobody has settled for long. This was a lead in an earlier tester's notes.

**How it showed.** `tail --subscription` prints and confirms over 6,000 readings with no fault. After one more failed batch they are all in doubt, and `consumers replay` prints them again. There is no bound.

**Cause, mostly from reading.** `internal/core/shard/consumers`, `doubt`, joins a new span to the last one from 1,024 on.

**What would be right.** A confirmed reading is never listed. If the list must be bounded, the holder waits and `status` says why.

**Test.** `experiments/finds`: `TestFinds/confirmed-readings-listed-in-doubt`, which is expected to fail.
