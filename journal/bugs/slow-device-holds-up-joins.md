# One device that timed out held up every join in `sync`

**Shown** on real processes, with a mock of the server, by a tester, which was a model. Another device's join was not stored within 25 s. By the code it would have taken 14 minutes.

**Cause.** Joins were asked about in batches, under the lock that keeps an older answer from being put after a newer one.

**Fix.** Each device is asked about by itself, without the lock. If it joins again meanwhile, or a round puts it, it is asked about again. A shorter limit on a call was rejected, since it would take a slow server for a failed one.
A round still waited for such a device, and 32 of them at once used up all the requests of joins, until [a later fix](slow-returning-device-stops-joins.md).

**Tests.** `TestASlowAnswerHoldsUpNoOtherJoinAndHidesNoLaterOne` and `TestAJoinsOldAnswerDoesNotUndoARound`.
