# Two formats of one length got in by two steps

**Who found it.** A tester, which was a model, found it while it tested the known bugs of the registry on 94be405.

**How it showed.** Giving a known meter only a length, or only other formats, could leave it two formats of one length. Frames of one of them got `bad_tag`.

**The cause.** The check saw only the call, and not the settings that the meter kept.

**The fix.** The [look-up for omitted settings](empty-rule-cell-resets-header.md) checks the formats as they would be, and refuses the call before anything is listed.

**The test.** `registry.TestTwoFormatsOfOneLengthAreRefusedInTwoStepsToo`.
