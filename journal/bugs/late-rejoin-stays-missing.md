# A late rejoin's first readings stayed missing

**Who found it.** A tester, which was a model, showed it on real processes of bb23cacf, while it tested the fixes of the registry.

**How it showed.** Keys came 1,000 frames after a rejoin. All readings were delivered, but 296 of each meter's counted as missing.

**The cause.** The accounts pass over readings below a session's [horizon](young-synced-restart-unnoticed.md), which lay 704 counters back. But a known meter's readings were expected.

**The fix.** Only the session with which `sync` first loads a meter has that horizon. Any other's lies 60,480 back, which is all that a meter may send in a week. If such a session restarts, up to that many counters count as lost.

**The test.** `TestTheBacklogOfALateRejoinIsAccountedFor`.
