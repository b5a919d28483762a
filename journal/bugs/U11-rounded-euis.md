# One or two rounded EUIs passed the import

**Who found it.** It was a known limit of [meter-lists](../meter-lists.md), and a model listed it while it read the journal at 94be405.

**How it showed.** An EUI of 16 decimal digits that a spreadsheet had rounded to 15 was imported, and its readings went out under the wrong name.

**The cause.** Such EUIs were believed if a list had no more of them than chance gives. One rounded EUI leaves a list that chance could have made, so no statistic can find it.

**The fix.** The statistics are gone. Such an EUI is believed only if it is written with `0x`, or other rows have all 14 EUIs that it could have been: the five below it, and the nine above.
A first fix asked only for the very next EUI. That took a rounded one in a list that was pasted from two sheets, which is the same file as an honest list of two meters, so both must be refused.

**The cost.** An honest CSV list of scattered, all-decimal EUIs has a tenth of its rows refused until its column has the prefix; of wholly random EUIs it is one in 20,000. A list that counts in decimals has a row or two refused at each end, and at each gap.

**The tests.** In `meterlist`: `TestRoundedEUIsAreFoundBesideOthers`, `TestARoundedEUIIsFoundBesideTheNextFromAnotherSheet` and the seeded `TestNoRoundedEUIIsEverTaken`.
