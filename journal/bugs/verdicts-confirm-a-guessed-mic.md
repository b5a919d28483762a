# A verdict confirmed a guess at a MIC

**Found** by a model, while it reviewed [version 2 of the frame](../frame-version-2.md).

**How it showed.** A `plain` frame with a far counter costs nothing, because it would not be believed. But its verdict was `unconfirmed` if its MIC matched, and `bad_tag` if not. A forger could so try 2³² frames for nothing, and send the lucky one again when its counter was expected.
`key_in_doubt` did the same for the first 32 bits of a tag, and left 20 to guess.

| idea | why it failed |
|---|---|
| Charge a trial whose outcome is shown | Strangers alone make 24 a second, and the cap buys 0.13 |
| Show `key_in_doubt` only after several frames have matched | A station makes as many such matches as it likes, by changing the last 20 bits of true frames. It then needs only the last to be its guess |
| Never deliver a frame whose first 32 bits have been confirmed | A station could then bar any true frame, by sending a changed copy first |
| Limit the guesses at each meter | 27 million meters take 160 guesses each |
| **Let no verdict depend on such a match** | Chosen |

**Fix.** A `plain` frame gets `bad_tag` only if each of its guesses was paid for, or fell on a counter that was used lately. Otherwise it gets `unconfirmed`, whether it matches or not. A frame under a wrong AppSKey gets `bad_tag`, and only `status` names its meter.

**Cost.** `unconfirmed` no longer tells a jump from a wrong key. The meter's next frame does, by being delivered.

**Tests.** `shard.TestNoVerdictConfirmsAPartOfATag` and `TestNoVerdictConfirmsAMICThatNobodyPaidFor`. Both failed before.

## A replay was a free guess

The search for other such channels found one that needed no verdicts. A frame that matches a used counter is charged nothing, since its meter explains it. If it matched a second meter too, it was kept, and was delivered as that meter's once its counter was skipped.
So each old frame that a station replayed at a shared address was a free trial. `TestAReplayIsNoFreeGuessForAnotherMeterAtItsAddress` stages such a match, and got a wrong reading.

Such a frame is now taken for the replay. That alone would lose the real frames that match a neighbour's used counter by chance, about 90 a year of 27 million meters' 10¹².
So a replay from over 512 counters back pays for the meters that expect its counter, and their match is believed. That leaves about one a year with unrelated counters. It cannot be told from a lucky replay, and promise 1 goes first.

A second form needed no forger at all. A true frame that matched a neighbour too waited for one of them to be ruled out. If its sender was then removed, it became the neighbour's. It is now kept with a note that it matched twice. `TestAFrameThatMatchedTwoMetersIsNotLeftToOneByTheOthersRemoval` got a wrong reading without that note.

## What has no fix: `pairs-confirm-a-guessed-mic`

Two frames with nearby counters confirm each other. So a failure beside a waiting match must be charged, and one beside a waiting failure is not. Whoever sees the charge learns whether the first frame matched. The metrics show it, and so does being shut out. A waiting match also vouches for earlier frames, whose delivery shows it too.

| idea | why it failed |
|---|---|
| Charge beside any waiting frame | Each stranger's frame lies beside its last one. That is 24 trials a second again |
| Demand three matches, or *k* | The forger supplies *k* − 1 true frames. Whatever first depends on a count of matches tells it of its guess |
| Give up pairs | A meter that jumps would wait for 8 hours, and lose all its frames after a jump of over 32,768, or while a bucket is empty |
| Bar a frame that has matched for nothing | A true frame that comes ahead of its backlog looks the same |
| Limit each station's free guesses | Even at the rate of honest strangers, all stations together would forge 0.18 readings a year. A list with wrong keys makes honest stations send a thousand times that |

`TestNoChargeConfirmsAMICThatNobodyPaidFor` is the expected failure.

A verdict still shows a whole tag that a free search has found. Such searches make at most about 1.5 million trials a second in 48 shards, so a forger who filled them all year, and read the verdicts, would gain 0.01 frames. We kept that, since `bad_tag` would send the operator to the wrong fault, and the way above is far cheaper.
