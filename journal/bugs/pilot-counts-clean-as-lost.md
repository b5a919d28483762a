# The pilot counted frames as lost that had a clean copy

**Who found it.** A tester, which was a model, showed it on real processes of 94be405, while it tested the operator's tools. Its script was lost, so the cause was found again from the code.

**How it showed.** A frame that no session verified, as with a wrong key, counted as lost if any station had also heard it damaged. That overstated what recovery would save.

**The cause.** The pilot dropped clean copies with no session, and so their damaged siblings stood alone.

**The fix.** Those clean copies now take their siblings with them.

**The test.** `pilot.TestAFrameWithACleanCopyIsNotLostThoughNoSessionVerifiesIt`.
