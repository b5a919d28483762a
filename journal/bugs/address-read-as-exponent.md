# A spreadsheet read an address as a number with an exponent

**Who found it.** A model, testing the clients and connectors as real processes, with Gnumeric. The bug shows on 03077ee7.

**How it showed.** A list was opened and saved, and `26011E03` became `26011000`. The import took it, and the meter never delivered.

**The cause.** The result is a valid address. By the code, an EUI with leading zeros can pass in the same way, if its cell's format puts those back.

**The attempt.** The file is byte for byte that of an honest list with `26011000`, so the only fix is to refuse both. Refusing all-decimal addresses that end in 00 was tried, and the test then passes.
But it refused 100 of the 65,536 honest addresses under 2601, and one bad row stops an import. Nearly every large export would fail, though no spreadsheet had touched it, so the attempt was dropped.

**The test.** `meterlist.TestAnAddressThatWasReadAsAnExponentIsFound` is the expected failure.

**Fixed** by judging the column. A value that an exponent can give is refused unless its column speaks for it: it still has a value such as `26011E04`, or the number before or after it, or 20 values and no letter. Nothing speaks for it in a file with a cell that is plainly mangled.
A value such as `260E1234` is no witness, since it is too large for a spreadsheet to read. Exponents of 0 and 1 leave no two zeros at the end, and are found by the leading zeros that a format then adds. The column `session` of the cluster's own export proves a row.
A seeded test of 300 lists of 3 to 300 rows takes no changed address, and refuses at most one honest list in 50. Rows that are pasted from a sheet into a list that was kept as text can still pass.
Of 66 other ways of saving a small list, none was misread.

A tester, which was a model, then found that an honest list of two makers lost all 300 rows of the one whose EUIs are decimal and begin with zeros, since the other's letters made them look padded. So each maker's values are now counted apart too.
