# A disabled device's last readings were lost if their gateway rebooted

**Found** by a model, as a tester of release 0.6.

**How it showed.** A gateway was cut off and rebooted, and devices were disabled meanwhile. None of their 50 earlier readings came.

**Cause.** A report from before a reboot has a guessed time, and a lapse took every guess for a later time.

**Fix.** From level 6 a lapse goes by the guess, and the reading says that its time is one. A removed meter still needs a sure time, since its keys may have leaked.

**What else was considered.** An agent that has had no link knows no time but its own, and the reboot bounds nothing if it follows the disabling. Taking every guess for an earlier time would lose nothing, but would deliver a disabled device's frames even through a gateway whose clock is right.

**Cost.** A gateway whose clock was slow before its reboot can have frames delivered that were heard after the disabling, by as much as it was slow.

**Limit.** If its clock is unset on either side, the guess is about the time of arrival, and the frames stay kept. Nothing in the reports tells them from later ones. That is `late-guess-strands-a-cold-backlog`.

**Tests.** `TestAColdSessionGoesByATimeThatIsAGuess`, which has that expected failure, and `TestAGuessIsNotEnoughForARemovedMeterOrBelowTheSixthLevel` in `internal/core/shard`, and the script.
