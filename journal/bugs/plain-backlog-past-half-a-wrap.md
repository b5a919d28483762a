# A lone `plain` frame that is over 32,768 counters behind its meter's newest is never delivered

**Found** by a model, as a tester of release 0.6. It is open, and no fix has been tried yet.

**What it takes.** Rarer. A meter sends every 10 seconds, and the only gateway that heard one of its frames is cut off for four days.

**How it showed.** The frame is acknowledged, gets `unconfirmed` or `bad_tag`, and stays kept while the meter goes on delivering. Its neighbours on both sides were delivered, and the buckets are full. A tagged frame in the same backlog is delivered.

**Cause, mostly from reading.** `plainBuckets.guessWindows` in `internal/core/verify/plain.go` tries only the counter within 32,768 of the next one. The far search then finds the right one, but `Resolver.isOnlyALead` in `resolve.go` takes away all its grounds, and no budget ever pays for a far `plain` guess.

**What would be right.** A frame that has waited is also tried, and paid for, at the open counters below that end in its 16 bits.

**Test.** `experiments/finds`: `TestFinds/plain-backlog-past-half-a-wrap`, which is expected to fail.
