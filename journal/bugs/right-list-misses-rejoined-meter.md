# The right list does not reach the session that it replaces

**Found** by a model, as a tester, by letting meters join between a wrong list and the right one.

**How it shows.** A list has a wrong port or length, so its meters' frames are kept. Some meters join again before the next export, which has the right setting and their new sessions. That import succeeds, and the new sessions deliver. None of the 90 kept frames came, also after a second import, with a wrong port in one run and a wrong length in another. `status` goes on reporting `bad_tag`, and by the manual the frames expire after 72 hours. `meters set` delivers them. If the new sessions are imported with the wrong setting first, the right list delivers all. Release 0.6 reaches no replaced session at all.

**The promise.** docs/meters.md, "Correcting a list": the right list delivers the kept frames, and "changes the current session, and the replaced ones that shared the mistake".

**The cause.** `plan` in `internal/core/registry/store.go` passes a correction on only `if isLive(row)`, which is when the put names a session that the cluster already has. A put that brings a new session corrects neither the one that it replaces nor older ones. The next import finds the current session right, so `changeToFollow` has nothing to pass on. By the code, the same holds for a list that was corrected before the upgrade was final, and is imported again afterwards.

**The fix.** Once a call has marked the sessions that it replaces, each of them that has had no reading gets the meter's formats beside its own (level 6). That goes by the rows and not by what the call changed, so the repeat of a failed call does it too.
To replace the old formats, as a correction of the same session does, was not chosen. New firmware that comes with a join looks just the same, and would then lose the backlog of a session that had yet to be heard. For that reason a session with no room for both sets stays as it is, and needs `meters set`.

**Tests.** `TestTheRightListReachesTheSessionThatItReplaces` in `internal/core/registry` fails without the fix, and `TestFirmwareThatComesWithAJoinSparesTheBacklogOfAnUnheardSession` guards the other side. The script of this name showed it first.
