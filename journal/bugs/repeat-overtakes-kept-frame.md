# A repeat that overtakes its kept frame gets `counter_too_old`

**Who found it.** A tester, which was a model, left it as a lead while it tested kept frames on 03077ee7.

**How it shows.** A frame with counter 11 is kept, and its meter is imported with counter 12. A repeat that comes before the kept frame is tried gets `counter_too_old`. The reading is delivered once, and later repeats are `clean`.

**The cause.** Counters below a first import's are open to kept frames only. The shard cannot tell which of them have a kept frame until the leader has read those from its disk.

**What was tried.** We let any frame take a counter that is open to kept frames. The repeat was then `clean`, but frames that had never waited were delivered too, though the network server may have delivered them before the import.
`shard.TestKeptFramesKeepTheirCountersUntilTheyAreDelivered` and two other tests failed. A reading that is billed twice is worse than a wrong verdict, so the change was dropped.
To hold the repeat's verdict instead could take over 10 s in a large import, and was not tried.

**The test.** `shard.TestARepeatThatOvertakesItsKeptFrameIsClean` is expected to fail, as `repeat-overtakes-kept-frame`.

**Ended at level 5.** The repeat gets `only_if_kept`. See [the decision](../proved-verdicts.md).
