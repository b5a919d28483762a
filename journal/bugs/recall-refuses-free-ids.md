# While a restored cluster recalls its reports, a Go station refuses ids that are free

**Found** by a tester, which was a model. Release 0.6's client was not run.

**How it showed.** A program with a `Memory` took its ids from a pool of 1,024, and put each back when `OnAck` named it. After a restore, `Offer` gave `ErrDuplicateID` for 1 and 8 new reports in two runs, even while `Pending` was 0 and `Withdraw` knew no such id.
The program took that for final, so those readings never came. With ids that only rose, none was refused. The agents' ids only rise, and they spool what is refused.

**Promise.** K208, that the caller sees nothing of the recalled reports, and K3 and K4, by which an id need not be unique and is refused only while its report awaits acknowledgement.

**Cause.** `Station.recall` in `client/station_recall.go` puts recalled reports in `s.reports` under their old ids, and `offer` does not tell them from the caller's. A new report could wait as a namesake, as it does behind a withdrawn one.

**Script.** `experiments/finds/testdata/clients5/recall-refuses-free-ids`.

**Fix.** The new report is taken, and waits until the recalled one with its id has been acknowledged or dropped. It counts as pending, and can be withdrawn.
So it can be late, for as long as the recalled one is refused or waits behind live reports. Letting the recalled one give way was rejected, since an id in constant use would keep it back for good.

**Tests.** `TestARecalledReportLeavesItsIDFree` and `TestWithdrawingARecalledReportsNamesakeLeavesItOwed` in `client`.
