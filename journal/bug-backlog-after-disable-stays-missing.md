# A backlog stayed missing after its meter had been disabled (partly open)

**Who found it.** A tester, which was a model, showed it on real processes of 7ca4e8d1, while it tested the registry and the accounts.

**How it showed.** A meter was disabled or removed, and came back. All its 23 readings were delivered, but 19 counted as missing.

**The cause.** The end of a session counted its overdue readings for good.

**The fix.** At level 4 an ended session remembers how many it counted, as a replaced one does. If it is put again they become overdue once more, and if it wakes as a replaced one its backlog takes them back. That takes no memory.

**What remains.** `U7-backlog-after-a-second-put`, in which only figures are wrong. With the fix, the tester's script still gives 9 or 10 missing in four of its seven failing cases:
a replaced session is mended; one call raises the old session and adds the new one; a pending session's earlier frames come after its promotion; or a meter rejoins unnoticed, and is then disabled and enabled.
In each, the silence is counted by a session that does not get the readings, or has forgotten the count. No fix was written for those, and none is shown to be impossible.

**The test.** `TestReadingsThatWaitedForARejoinsKeysAreNotMissing`, whose case of a mended session is an expected failure.
