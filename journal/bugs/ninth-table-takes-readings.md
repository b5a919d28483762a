# A ninth table takes readings from the others

**Who found it.** A tester, which was a model, showed it on real processes of db888d70.

**How it showed.** With nine tables named to `restore`, one that was behind never got the 211 to 227 readings that it lacked.

**The cause.** A reading has eight bits for the stores that have it. `Witnessing.Add` closed the counter of every reading of a store with no bit.

**The fix.** Such a reading is listed with no bit, so it comes again as in doubt, and that store's forwarder skips it. While any store lacks a bit, no reading counts as had by all.

**The cost.** With more than eight stores, every reading since the backup comes again in the feed.

**The test.** `TestAStoreWithNoBitTakesNoReadingFromAnotherAndLosesNone`.
