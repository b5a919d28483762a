# A note that begins with a quoted word swallows the later rules, or rows of settings

**Found** by a model, as a tester.

**How it shows.** A file of rules that was typed by hand has the note `"Aqua" water meter`. All the rules after it are dropped. An import with it exits with 0, and only counts the meters "with no rule for their type". They become `plain`, with the flags' header, and none of 40 clean frames gave a reading. `sync` reads the same file. With such a note in its third row, `meters set --list` set 3 of 20 meters, and exited with 0. A spreadsheet quotes such a cell rightly.

**The promise.** docs/meters.md, "Importing a list": if any row is bad, nothing is imported. docs/sync.md, "Rules".

**The cause.** `newCSV` in `internal/ops/meterlist/csv.go` takes lazy quotes, so such a cell runs on to the next quote that ends a cell, or to the end of the file. The guard, `swallowsRows`, looks only for a key of 32 hex digits on a later line, and neither kind of file has keys.

**Fix.** A cell with several lines must stand in its row with its quotes in order, as every spreadsheet writes it. Otherwise the file is refused.

**Test.** `TestAStrayQuoteHidesNoRules`, and the script of this name.
