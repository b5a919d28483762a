# With `standard_conforming_strings` off, storage stopped on the second day

**Who found it.** A model, testing settings from the field.

**How it showed.** Once the table had a partition, each attempt to make another failed with "invalid regular expression".

**The cause.** `spansQuery` had backslashes in string literals, which that setting takes for escapes.

**The fix.** The patterns use brackets. No other SQL of the package has a backslash.

**The test.** `TestPartitionsAreMadeUnderLegacyStrings` in `internal/forward`.
