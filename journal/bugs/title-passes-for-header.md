# A list's title passes for its header

**Found by** a model, as tester of what spreadsheets really save.

**How it showed.** A list of gateways was refused under the title "Gateway addresses", or with `#` as its first heading, and the error asked for the columns that it had. A list of meters under the title "DevEUI, keys and counters" was refused in the same way.

**Cause.** Each reader took the first line that ranked best, and a title with a column's name ranked as high as the header. A line that began with `#` was always a comment.

**Fix.** One search, in `heading.go`, finds the header of every list. It takes the best record above the first row, and the last of those that rank alike. A header of gateways ranks higher if the row below has an EUI in its column, and only then may it begin with `#`. A header of meters ranks higher if it names a second known column.
A repeat of the header ends the search, so that bad rows above it do not pass for a title.

**Cost.** A header must now lie in a file's first MiB.

**Tests.** `TestATitleOrAWrappedHeadingChangesNoListOfGateways` and `TestATitleOrAWrappedHeadingChangesNoListOfMeters` in `internal/ops/meterlist`.
