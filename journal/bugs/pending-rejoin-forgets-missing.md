# Readings that a pending session never delivered stopped being missing

**Who found it.** A tester, which was a model, showed it on real processes of 4e4662be, while it tested the fixes of the forwarders and the figures.

**How it showed.** 100 meters lost their first eight readings under pending sessions. When those were made current, `missing` fell from 800 to 0.

**The cause.** [The fix for a rejoin's late keys](U7-late-rejoin-missing.md) ended the old session's count at the new one's counter 0, and nobody counted up to its first reading.

**The fix.** The old session counts up to the new one's first reading.

**The test.** `commands.TestReadingsThatWaitedForARejoinsKeysAreNotMissing` covers pending sessions. The tester's script failed before the fix, and passes.
