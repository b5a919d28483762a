# A pending session that was never used gives its old settings to the meter's later sessions

**Found** by a model, as a tester, by comparing random imports with the manual's rules (`upgrades/settings-lib`).

**How it shows.** A meter is offered a session that it never uses, so that stays pending. It later joins with other firmware, and its list gives the new port. Its readings come. Then it joins again, and the export is imported with `--profile full` alone. Or it is removed, and imported again with no settings. Either way it gets the old port back, and the import exits with 0. None of 60 clean frames gave a reading. Without the unused offer, all did.

**The promise.** docs/meters.md, "Sessions": a new session takes the settings that it lacks from the current one. A removed meter keeps its settings.

**The cause.** `modelFor` in `internal/core/registry/omitted.go` takes the last of the sessions that rank best. A pending session is listed last, and its shard describes it as current, since only the home knows that it is pending. It has the old settings because a pending session follows no change that comes with a join. `kinOf` does tell the two apart, so a join with no profile at all is right. `report.Types` has the same fault for lists of over 10,000, by a reading of the code.

The same comparison showed that a pending session follows no change of `frame_version`, which `changeFrom` leaves out. That loses no clean frame.

**Fix.** At first a pending session also followed the settings that a join brings, which [lost its backlog](pending-session-follows-a-join.md) and is undone. The look-up puts pending sessions first, so that a confirmed one is the model.

**Removed meters.** `removed-meter-takes-offers-settings` remained, since a meter's home forgets at a removal which session was pending. But the offer's shard notes beside which session it stood, and the look-up now asks it, for a removed meter with several sessions.
That takes one more command for each shard, in a call that brings back such a meter.

**Tests.** `TestAnOfferThatWasNeverUsedGivesNoSessionItsSettings`, `TestARemovedMeterReturnsWithTheSettingsOfItsLastCurrentSession`, and the script of this name.
