# Meters above a list's header pass for its title

**Found** by a model, as a tester.

**How it shows.** Two makers' lists are merged with `sort -u`, which puts the header after the EUIs that begin with 7, and before those that begin with f. The import says "Found 20 meters" of 60, names no bad row, and exits with 0. The other 40 deliver nothing. Sorting a sheet with its header, or putting rows in front of a list, does the same. By the code it takes fewer than 100 rows above the header, since the file is otherwise refused, and `meters set --list` and the rules are read alike.

**The promise.** docs/meters.md, "Importing a list": the import ignores titles above the header, and if any row is bad, nothing is imported.

**The cause.** `headerSearch.in`, in `internal/ops/meterlist/heading.go`, stops at a line with an EUI only once it has a candidate for the header, or if the list may have none. `findHeader` then discards all that lies above, even lines with an EUI, an address and two keys.

**Fix.** A line above the header refuses the file if it has an EUI in that column, or in a file of rules a type and a profile.
At first that also refused a maker's title such as `JoinEUI,70B3D57ED0000001`, which release 0.6 takes. So in a list with addresses the line must have an address, a key or a setting too.

**Test.** `TestARowAboveTheHeaderIsNoTitle`, `TestATitleMayNameAnEUI`, and the script of this name.
