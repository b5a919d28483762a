# One or two rounded EUIs passed the import

**Who found it.** It was a known limit of [meter-lists](meter-lists.md), and a model listed it while it read the journal at 94be405.

**How it showed.** An EUI of 16 decimal digits that a spreadsheet had rounded to 15 was imported, and its readings went out under the wrong name.

**The cause.** Such EUIs were believed if a list had no more of them than chance gives. One rounded EUI leaves a list that chance could have made, so no statistic can find it.

**The fix.** The statistics are gone. Such an EUI is believed only if the list has the very next EUI too, or it is written with `0x`. The cost is that an honest CSV list of scattered, all-decimal EUIs has a tenth of its rows refused until its column has the prefix; of wholly random EUIs it is one in 20,000. One case remains: a rounded EUI in a list that is pasted from two sheets, has the next EUI unrounded, and lacks the true one. Refusing that too would refuse every list that counts in decimals.

**The test.** `meterlist.TestRoundedEUIsAreFoundBesideOthers`, with the case "one among scattered ones". Its cases of honest scattered lists now expect refusals.

**Open, as `U11-rounded-eui-beside-the-next`.** `meterlist.TestARoundedEUIIsFoundBesideTheNextFromAnotherSheet` is the expected failure for the case that remains.
