# The dashboard misled in a dozen small ways

**Found** by a model that used it in a browser, as a tester.

| what it did | cause | what it does now |
|---|---|---|
| It said that a meter may not have sent a counter which its earlier session had lost. | A look-up chose the newest session unless another had a record of the counter. | It names the earlier session, with a link. So does `explain`. |
| With 1 of 2,500 lost, it said "100%". | Rounding. | Only the whole is 100%, in `report` too. |
| After a revocation it still opened cached payloads, and folded the reason away. | A failed poll kept the last view, whatever the cause. | A refusal drops the view, and the page loads again with only the reason. |
| The Overdue card said that readings may yet come, after their meters had gone on. | Its words. | It says that they were not sent, or have yet to come. |
| An export's error outlasted the outage. | Nothing cleared it. | It goes once the cluster answers again. |
| A dead station headed the most damaged. | It keeps the damage of its last copies. | One that is not connected, or 30 s behind the newest report, ranks last. |
| On a phone, lists reordered under the finger, and shards' details were only in tooltips. | Both went by the mouse. | A touch holds a list, and a tap writes a shard's details out. |
| The exported tables were cut off, and a history's rows did not name their session. | Headings could not wrap. | They can, and a meter with several sessions has that column. |

**Tests.** `truth_test.go` in `internal/ops/dashboard`, `TestACounterThatOnlyAnEarlierSessionHasPassedLeadsToThatSession` and `TestOnlyTheWholeIsAHundredPercent`. The card's words, the headings and the column have none.
