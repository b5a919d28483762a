# A heading on two lines spoils a list

**Found by** a model, as tester of what spreadsheets really save.

**How it showed.** Sound rows were called bad for their number of cells. If the wrapped heading was the first, its column was ignored, and three meters of LoRaWAN 1.1 counted as good.

**Cause.** The search for the header parsed each line alone.

**Fix.** [The one search](title-passes-for-header.md) reads a record past its first line if its quotes are all in order and it takes in no row. The lenient parser that reads rows was not used for that, since a stray quote in a title would then swallow the header.

**Tests.** The same two, which try each title with each wrapped header, and check the line numbers of the errors.
