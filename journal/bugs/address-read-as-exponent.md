# A spreadsheet read an address as a number with an exponent (open)

**Who found it.** A model, testing the clients and connectors as real processes, with Gnumeric. The bug shows on 03077ee7.

**How it showed.** A list was opened and saved, and `26011E03` became `26011000`. The import took it, and the meter never delivered.

**The cause.** The result is a valid address. By the code, an EUI with leading zeros can pass in the same way, if its cell's format puts those back.

**The attempt.** The file is byte for byte that of an honest list with `26011000`, so the only fix is to refuse both. Refusing all-decimal addresses that end in 00 was tried, and the test then passes.
But it refused 100 of the 65,536 honest addresses under 2601, and one bad row stops an import. Nearly every large export would fail, though no spreadsheet had touched it, so the attempt was dropped.

**The test.** `meterlist.TestAnAddressThatWasReadAsAnExponentIsFound` is the expected failure.
