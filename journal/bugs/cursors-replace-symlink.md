# `tail --cursors LINK` replaced the link

**Who found it.** A tester, which was a model, found it on real processes, while it tested the fix in ddf5a2a1.

**How it showed.** Each deployment had a new link to one lasting cursors file. The second printed 100 readings again.

**The cause.** A save renamed a new file over the link, and left the lasting file old.

**The fix.** `tail` follows the link before it locks, loads or saves. It refuses a link that leads to no file, since a volume may be missing.
The state file of `sync` is still replaced in that way. That breaks no promise, since an old one costs only time.

**The test.** `commands.TestTailKeepsItsPlaceBehindALink`.
