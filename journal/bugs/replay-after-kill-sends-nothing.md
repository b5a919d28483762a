# A killed forwarder's readings are listed only at its next start

This bug is open.

**Found** by a tester, which was a model, while it tested the forwarders on 94be405.

**How it shows.** After SIGKILL, `consumers list` shows nothing in doubt, and `--replay` sends nothing. The next start then lists about 10,000 readings. None is lost or doubled.

**Cause.** Only a later claim lists what a holder has left.

**What was tried.** A node listed a holder's readings 3 s after it had hung up. That [doubled the readings of a forwarder that was only cut off](cut-off-forwarder-sends-listed.md), and was undone.
Having `--replay` take the subscription was dropped, since it too cannot tell a dead forwarder from one that is waiting.

**Why no fix exists.** The cluster hears nothing from a holder that was killed, and nothing from one that is cut off and still using its readings. A replay must send them in the first case, and doubles them in the second.
Only a lease would tell the two apart, and programs written for 94be405 keep none.

**Test.** `TestACrashedHoldersReadingsAreListedBeforeThereIsANextOne` is expected to fail, as `crashed-holder-listed-late`.
