# Restarts put off the renewal of a quiet log (V3)

**Found** by a model that listed the known bugs of 94be405 from the journal and the code.

**How it showed.** It was not seen on real nodes. A quiet node that never ran for six hours would have kept expired reports, and an erased meter's keys, in its log for good.

**Cause.** The timer began at each start.

**Fix.** The first renewal comes two hours after the oldest of the log's files was last written, and at least a minute after the start, so that members can first catch up from the log. Renewing at every start would have sent
snapshots to members that were only a little behind. The period fell from three hours to two, so that the bound of six still holds across a restart.

**Test.** `TestRestartsDoNotPutOffTheRenewalOfTheLog`.

The test then failed about once in 100 runs. An old file that is released just after the start becomes a spare, with its bytes, and the log then seemed fresh. An overdue renewal now happens whatever has been released. A wrong guess was that a checkpoint had written the entry to the log again.
