# A fleet of version 2 gave no readings if its list named no version

**Found** by a model that tested version 2 of the frame, by reading, and then on three real nodes.

**How it showed.** 5,000 `full` meters ran today's encoder, and were imported with no `frame_version`, as any network server's list has it. The list's counters were 96 behind, which is a day's readings, or were missing.
None of 10,000 clean frames gave a reading in 30 s, and all got the verdict `bad_tag`. With `--frame-version 2` all were delivered within 5 s.

**Cause.** The other version was a remote way. That gets only the counters from 4 below to 27 above, and otherwise comes last in a far search. So each meter first failed a whole search, of 4,096 trials for each way, or 65,536 with no counter.
A cluster's searches make 1.5 million trials a second at most. By calculation, 27 million meters with no counters would take over two weeks, and their kept frames expire in three days.

**What was tried.** Making the other version a possible way mended the case. But it doubled every hopeless search, and six tests of kept frames and their costs failed.

**The fix.** The other version of a likely way gets the whole window, after all other ways. On a storm of 99,807 readings, that cost 222,863 failed trials against 220,977, and recovered the same 22,894.
Both versions have one MIC. So where a far search matches a MIC, it checks the other version at that counter. The check is not paid for, so it only leads to the frame, which then needs a second one near it. A search from the surplus takes no such lead, and pays its way to a lone frame.
Both lists now deliver all 10,000 within 5 s.

**The price.** A lone frame that changes its version and also jumps by over 127 used to be delivered at once while the bucket was full. It now waits for the next frame, or for its meter's silence.

**Tests.** `shard.TestAVersionThatIsNotExpectedIsFoundAsSoonAsOneThatIs` and `TestALoneFarFrameOfTheOtherVersionWaitsUntilItsSearchIsPaidFor`.
