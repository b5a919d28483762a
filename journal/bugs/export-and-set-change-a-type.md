# An export that is given to `meters set` changes some types

**Found** by a model, as a tester, from an earlier tester's lead.

**How it shows.** A meter has the type `+acme/w2`. Its row of `meters export` is given to `meters set --list` unchanged, and the type becomes `'+acme/w2`. That happened in each of two runs, and with release 0.6. A type that begins with a letter stays. By the manual, the meter then has no rule for its type, and reports list it apart. No reading was lost.

**The promise.** M210: `meters set` changes what the list gives. docs/meters.md provides for lists that come from `meters export`.

**The cause.** The export puts `'` before a cell that a spreadsheet would take for a formula. A list's reader takes that off an external id, but not off a type.

**Test.** The script of this name.

**Fix.** The reader of a CSV list or rules file takes off the mark that `meterlist.Inert` puts on. A type that itself begins with such a mark is exported with one more. JSON lists and `sync` take a type as it is.
`TestAnExportedTypeIsReadAsItWas` in `internal/ops/meterlist` tests that.
