# A true copy of a delivered reading is called too damaged

**Found by** the project's own measurement in [grouping.md](../grouping.md), and listed for 94be405 by a model that reviewed it.

**How it shows.** A damaged copy gets `too_damaged`, although its reading was delivered. No reading is lost.

**Cause.** The copy has too little left to show whose it is. Naming it anyway is [U2](U2-old-readings-verdict.md), or [worse](same-fopts-share-a-verdict.md), so no fix can end both.

**What changed.** The evidence now follows bursts, where it counted equal bytes. That knows a few more of the copies that were on the air with their reading.
But a copy that comes over a second apart, or on another channel, must now show part of its tag. These are the copies that fall short, of 2,000 with 40-byte readings at SF9, as `lean` / `strong` / `full`:

| damage | too few equal bytes, on 94be405 | now, within a second | now, later |
|---|---|---|---|
| `bytes` | 0 / 0 / 0 | 0 / 0 / 0 | 139 / 30 / 9 |
| `symbols` | 0 / 0 / 0 | 0 / 0 / 0 | 123 / 11 / 1 |
| `long-bursts` | 29 / 12 / 22 | 25 / 7 / 14 | 408 / 172 / 143 |
| `lost-tail` | 24 / 9 / 18 | 14 / 7 / 12 | 1,161 / 413 / 42 |

94be405 also doubted any copy with two bursts of which one hid the tag, which was up to 5% of them. A doubted copy is searched, and has its reading's verdict if that rebuilds it.

**Why no fix exists for a lost tag.** Let a meter send a reading, restart, and send under the same counter one that differs only in its last byte. Let a station hear one of the two, some seconds after the first was delivered, with noise from that byte to the end.
The report is the same whichever it heard. One needs `recovered`, and for the other that would name a wrong frame and hide a lost reading.

**What was tried for the late copies.** Four looser rules, on 100,000 `lean` copies for each kind of damage. Each rule also got as many copies of a restarted meter's reading that differs in one byte. Cells are `bytes` / `lost-tail`.

| a late copy needs | true copies doubted | new readings named as the old one |
|---|---|---|
| 28 bits of its tag, as now | 6,876 / 56,564 | 0 / 0 |
| 20 bits | 4,636 / 49,086 | 0 / 0 |
| 8 bits | 2,458 / 42,502 | 1 / 3 |
| 28 bits, or every bit of its ciphertext | 4,461 / 29,596 | 1 / 0 |
| Only what one within the second needs | 10 / 663 | 99,905 / 99,285 |

Only the last ends the doubts, and it brings U2 back whole. 20 bits would end a third at best, and make a wrong name 256 times likelier. A doubt costs only a word in a verdict, so none was taken.

**Tests.** `TestNearlyEveryCopyThatWasOnTheAirWithAReadingIsKnown`, and the expected failure `TestALateCopyThatHasLostItsTagIsKnown`, in `internal/core/repair`.

**Ended at level 5.** `too_damaged` is defined as a statement about one copy, and names no transmission. The verdict itself is unchanged. See [the decision](../proved-verdicts.md).
