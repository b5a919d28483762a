# A lone `plain` frame over 32,768 counters behind was never delivered

**Found** by a model, as a tester of release 0.6.

**How it showed.** A meter sent every 10 s, and the only gateway that heard one of its frames was cut off for four days. That frame stayed kept, between two delivered ones.

**Cause.** Only the counter within 32,768 of the next was paid for. The far search found the right one for free, which proves nothing.

**Fix.** A frame that has waited is also tried at up to three open counters further below, if its meter can have passed them meanwhile at 5 s each, or if it arrives beside a closed one. The bucket for old counters pays for each failure, so the cap is the same.

**What else was considered.** Trying every open counter would cost a stranger's frame 30 trials at a meter that was imported at two million. For the same reason a guessed wait explains no depth.

**Cost.** A backlog's `plain` frame takes a look at its meter's gaps once that has passed 32,768. This was not timed.

**Test.** `TestALonePlainFrameIsDeliveredFromBehindItsWindow` in `internal/core/shard` also checks that a forgery is charged just where a match is believed. The script passes.
