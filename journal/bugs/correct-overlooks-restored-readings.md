# `meters correct` overlooked readings that had come again after a restore

**Who found it.** The model that mended `restore-keeps-mistyped-key`, with that script on real processes.

**How it showed.** The feed had 12 readings as ciphertext, and the command corrected none.

**The cause.** It read the feeds without asking for readings in doubt, so it got only the places of those that some table or topic had.

**The fix.** It asks for them. A correction may be printed any number of times.

**The test.** The script `restore-keeps-mistyped-key`.
