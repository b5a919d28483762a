# `restore` passed over an empty table beside a named one

**Who found it.** A tester, which was a model, showed it on real processes of 56751fbc, while it tested the fixes of the operator's tools.

**How it showed.** `restore --table east --table ""` succeeded, and the second table later got 300 readings twice.

**The cause.** [The guard](empty-table-restores-without-witness.md) looked at the parsed list, which has no empty values.

**The fix.** It reads the command's words.

**The test.** `TestARestoreRefusesAnEmptyWitness` has the case.
