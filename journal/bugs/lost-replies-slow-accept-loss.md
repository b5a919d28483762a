# Lost replies slow a survivor's fetch

**Found** by a model that ran `TestAnAcceptedLossKeepsTheEntriesAfterAGap` on 1,000 seeds. It shows on 03077ee7 too.

**How it showed.** With 5% of messages lost, the seeds 50051, 50297 and 50951 acknowledged nothing for 10 s. Each lost four requests or replies, and was still fetching.

**Cause.** A request is repeated after 0.5 s and twice the time that the last one took. That time includes its repeats, so losses in a row gave waits of 0.6, 1.8 and 4.2 s.

**Attempt.** The time was counted from the last repeat. Then only seed 50153 failed. But copies of replies filled a slow link, and `TestAnAcceptedLossOutlastsASlowLink` was stuck on 4 seeds of 10. The change was undone.
A reply does not say which repeat it answers, so a slow one and one after a loss look alike. Nodes talk over TCP, where a slow link is the likelier of the two.

**Test.** `TestAFetchKeepsItsPaceAfterLostReplies` is expected to fail, as `lost-replies-slow-accept-loss`.

**Ending.** A request now counts its tries in four flag bits that it did not use, and the reply repeats them, so the time is that of the try which was answered. A node of level 4 repeats none, which gives the old behaviour.
The test passes on 50 seeds, as does the one of a slow link.
