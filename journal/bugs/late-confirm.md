# A confirmation that was held up counted for a later registration

**Found** by a tester, which was a model, while it tested the Go client and the commands that read on 94be405.

**How it showed.** A name was removed and registered again, to start over. A late try of an earlier `Confirm` then confirmed all its 3,000 readings.

**Cause.** The command had only a name and an offset. `Settle` had the same gap.

**Fix.** Both carry the ticket of [late-remove](late-remove.md), and are refused if the name has been removed since it was taken.

**Test.** `TestALateCallOnANameUndoesNothing` and `TestALateCallLeavesANewRegistrationAlone`.
