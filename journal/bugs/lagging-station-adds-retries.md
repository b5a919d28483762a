# A lagging station adds retries

[A check](../runs/check-of-disks-and-backlogs.md#a-lagging-station-adds-retries) found that `report` counted one retry two or three times if a second station's backhaul lagged or stalled for 5 s. That is mended for most lags below 5.75 s, and for most stalls. The rest is a known issue.

## Cause

The late copy of the first transmission came on the former channel, over 1.5 s after the retry, and so passed for a third transmission. The late copy of the retry then passed for a fourth.

## The options

A seeded model drew 100,000 readings for each column. A meter retries with a chance of a half, after 3 to 5 s, on one of eight channels. Each of one to six stations hears 30 to 100% of its transmissions.
Sound backhauls take up to 250 ms. In the last five columns, one station of every reading has the fault. A cell has the retries that were added and missed, net for each reading, against the transmissions that any station heard. [The patch](../../experiments/retries/options.patch) has all the rules.

| rule | sound | a tenth of copies lag up to 3 s | lag of 4 to 6 s | of 6 to 12 s | stall of 4 to 6 s | of 6 to 12 s | backlog with true times |
|---|---|---|---|---|---|---|---|
| The true retries | 83,161 | 82,805 | 83,888 | 84,067 | 83,527 | 82,962 | 83,028 |
| Before | +0 −1,085 | +0 −1,042 | +14,031 −1,512 | +50,973 −784 | +4,842 −5,223 | +18,360 −7,600 | +0 −5,306 |
| Ignore the former channel | +0 −1,548 | +0 −1,538 | +2,876 −2,084 | +17,389 −1,670 | +1,189 −5,755 | +5,235 −8,159 | +0 −5,671 |
| The same, if a station's counter showed the latest retry | +0 −1,345 | +0 −1,318 | +5,287 −1,861 | +24,872 −1,357 | +1,999 −5,513 | +8,147 −7,959 | +0 −5,540 |
| A: the former channel counts only after 2.75 s | +0 −1,085 | +0 −1,055 | +3,082 −1,710 | +45,633 −901 | +1,243 −5,282 | +15,872 −7,704 | +0 −5,306 |
| B: take a hop back if its station at once brings a later reception on the former channel | +0 −1,085 | +0 −1,042 | +14,031 −1,512 | +50,973 −784 | +2,225 −5,978 | +6,088 −9,549 | +0 −5,306 |
| A and B | +0 −1,085 | +0 −1,055 | +3,082 −1,710 | +45,633 −901 | +1,208 −5,986 | +5,437 −9,591 | +0 −5,306 |
| A and B, and count any other later reception that comes at once | +0 −1,085 | +0 −1,054 | +3,082 −1,710 | +45,633 −901 | +1,336 −2,017 | +13,746 −2,387 | +5,272 −4,545 |
| **Chosen:** the same, but only from the latest transmission's first station, and not after a hop | +0 −1,085 | +0 −1,054 | +3,082 −1,710 | +45,633 −901 | +1,208 −2,028 | +6,009 −2,788 | +0 −5,306 |
| Also take back a lone station's retracing of both channels, which needs one more stored bit | +0 −1,097 | +0 −1,070 | +2,997 −1,727 | +26,248 −1,292 | +1,208 −2,040 | +5,973 −2,856 | +0 −5,322 |

The chosen rule is the best of those that cost nothing with sound backhauls. It cannot cost anything there, since they leave at least 2.75 s between two transmissions' copies. Where copies lag by up to 3 s, it misses 12 more of 82,805 retries.
With three channels, the sound column stays at −2,889, and a lag of 4 to 6 s goes from +12,393 −3,204 to +4,680 −3,585.

I had not expected that stalls also hid retries. Two receptions that came together counted as one, even if no other station had them.

## On real processes

[The check's probe](../runs/check-of-disks-and-backlogs.patch) ran once with each build, on three nodes. Each cell has the count for 100 true retries.

| the second station | 0, 2.5 or 3.5 s | 5 s, before | after | 8 s, before | after |
|---|---|---|---|---|---|
| Its connection stalls | 100 | 200 | 100 | 200 | 100 |
| It gets every copy that late | 100 | 300 | 100 | 300 | 300 |

No stored format changed, and no sample was frozen again. The benchmark of answers was not run again.

## What cannot be told

Station A reports a frame on channel 0 at 0 s, and on channel 1 at 3 s. Station B reports it on channel 0 at 8 s, and on channel 1 at 11 s.
Either the meter sent twice and B lags by 8 s, or it sent four times, with lawful pauses of 3, 5 and 3 s, and each station heard two over a sound backhaul.
A station's counter starts anywhere, so both give the same bytes, which `TestALagOfTwoPausesIsToldFromFurtherRetries` checks. A rule that counts the first rightly therefore miscounts the second.

The same holds for the first three reports alone, which a stall leaves if B missed the retry. The first story is the likelier once a backhaul lags, and the table shows what believing it costs when none does.

This proves only that one reading's reports cannot tell. A model of each station's lag, learned from many readings, could. It would be new stored state in every shard, and was not built.
Nor is every remaining error of this kind. A watch remembers two channels, so a late copy on any other counts after 250 ms, though it may be from two transmissions back.
And if a retry keeps its channel, a late copy of the first transmission passes for one of the retry, so that station's next copy counts again. That needs only a lag of one pause.
