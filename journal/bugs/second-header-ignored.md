# A second header was skipped, whatever it said

**Who found it.** A tester, which was a model, found it while it tested `sync` and meter lists, against mocks of the network servers, on 94be405.

**How it showed.** Two lists were joined into one file, and the second had its keys in the other order. Its meters were imported with their keys swapped, and delivered nothing.

**The cause.** Any row whose EUI cell named that column was taken for a repeat of the header.

**The fix.** A later header must give every column the meaning that it has, or the whole file is refused with its line. A bad row would not have done, since `--skip-bad-rows` would then import the rows below it. A header is also recognised when its EUI column has moved, and the file of rules is read the same way.

**The test.** `meterlist.TestASecondHeaderThatDiffersRefusesTheFile`.
