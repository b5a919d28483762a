# A true copy of a delivered reading is called too damaged

**Open.** **Found by** the project's own measurement in [grouping.md](grouping.md), and listed for 94be405 by a model that reviewed it.

**How it shows.** A damaged copy gets `too_damaged`, although its reading was delivered. No reading is lost.

**Cause.** The copy has too little left to show whose it is. Naming it anyway is [U2](bug-U2-old-readings-verdict.md), or [worse](bug-same-fopts-share-a-verdict.md), so no fix can end both.

**What changed.** The evidence now follows bursts, where it counted equal bytes. That knows a few more of the copies that were on the air with their reading.
But a copy that comes over a second apart, or on another channel, must now show part of its tag. These are the copies that fall short, of 2,000 with 40-byte readings at SF9, as `lean` / `strong` / `full`:

| damage | too few equal bytes, on 94be405 | now, within a second | now, later |
|---|---|---|---|
| `bytes` | 0 / 0 / 0 | 0 / 0 / 0 | 139 / 30 / 9 |
| `symbols` | 0 / 0 / 0 | 0 / 0 / 0 | 123 / 11 / 1 |
| `long-bursts` | 29 / 12 / 22 | 25 / 7 / 14 | 408 / 172 / 143 |
| `lost-tail` | 24 / 9 / 18 | 14 / 7 / 12 | 1,161 / 413 / 42 |

94be405 also doubted any copy with two bursts of which one hid the tag, which was up to 5% of them. A doubted copy is searched, and has its reading's verdict if that rebuilds it.

**Tests.** `TestNearlyEveryCopyThatWasOnTheAirWithAReadingIsKnown`, and the expected failure `TestALateCopyThatHasLostItsTagIsKnown`, in `internal/core/repair`.
