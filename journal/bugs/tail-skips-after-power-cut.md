# `tail` lost readings when its machine lost power

**Who found it.** A tester, which was a model, found it on real processes of 03077ee7, while it tested the clients and forwarders.

**How it showed.** With `--cursors` or `--subscription`, and its output in a file, `tail` kept 191 and 100 of 1,100 readings across a power cut. None was listed as in doubt.

**The cause.** Its place was synced, and its output was not. `consumers replay --settle` had the same fault.

**The fix.** An output that is a regular file is synced before each save, confirmation or settlement. After one failed sync, no later one counts. A line that a crash has torn is ended before the next is printed, where the system lets the output be read back.

**The cost.** One sync a second with `--cursors`, and one before each round of confirmations with `--subscription`.

**The tests.** `tail.TestCursorsAreSavedOnlyOnceTheLinesAreOnDisk` and `TestATornLineDoesNotSpoilTheNext`. The tester's case, which copies a mounted disk image, now keeps all 1,100 in both modes.
