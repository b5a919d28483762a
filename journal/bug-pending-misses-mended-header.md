# A pending session misses a mended header (open)

**Found** by a model that tested this round's fixes on e7e23713, as real processes. It came with [one of them](bug-pending-follows-wrong-header.md).

**How it shows.** `full` meters with a wrong port joined again, and their first uplinks had FOpts. The port was then mended, and the promotion of the pending sessions undid that. 90 of 100 clean frames stayed kept.

**Cause.** Any reading is taken for proof of a pending session's header. A `plain` or explicit frame carries its own, and proves nothing.

**Why it is open.** A fix needs each session to store whether a frame has proved its header. None was tried, for want of time.

**Test.** `registry.TestAPendingSessionFollowsAHeaderThatItsFramesHaveNotProved` is an expected failure.
