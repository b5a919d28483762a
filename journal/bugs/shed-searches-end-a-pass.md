# A second pass moved on though its searches had been shed

**Found** by reading, by a model that tested [the second pass](../second-pass.md). Neither of these two was staged on real nodes.

**The cause.** A node counted all shed searches together, so a round could not tell whether its own were among them. It searched everything three times, and then moved on regardless.

**The fix.** Those of second passes are counted apart, and a round goes on until each group has had a search that lost nothing. It halves the groups after each that did.
The tests are `search.TestShedSearchesOfASecondPassAreCountedApart` and `secondpass.TestEveryGroupIsSearchedThoughSomeSearchesAreAlwaysShed`.

**Beside it,** nothing ever raised `Pass.Advances`. So every round of a long pass searched the newest verdicts of all shards again, which cost time and risk. `passes.TestAPassRemembersThatItHasHadARound` failed until it did.
