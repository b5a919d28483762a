# `meters set` and `meters import` succeed, and ignore a rule or a header

**Found by** a model, as tester of the operator's commands.

**How it showed.** `meters set EUI --rules FILE` said `Set 1 meter.` and changed nothing. So did an import with `--rules` of a list with no types, and one with `--fport 2`, or that column, and no profile. None of 20 readings came.

**Cause.** A rule was chosen only by the row's type. And a put with no profile keeps the meter's whole header.

**Fix.** The commands ask the cluster for the types of the meters whose rows give none, and read the list again with those. `meters set` fails if rules are its only settings and a meter has none, and an import counts such meters.
A row with a part of the header and no profile sets `keep_profile`, which `PutMeters` now heeds as `ConfigureMeters` does. The profile stays unspecified, so a node of 0.6 cannot make the meter `plain`. Since such a node would still ignore the header, the import refuses such a list until the upgrade is final. `sync` gets the same fix for its flags.

**What else was considered.** Sending the rules to the node would spare the second reading, but each field would then have to say whether a cell, a rule or a flag gave it.

**Cost.** With `--rules`, a list that has known meters with no type is read three times in place of two. Up to 10,000 such meters are asked for singly, and more by a pass over the fleet, which lacks the removed ones.

**Tests.** `TestEverySettingThatIsGivenTakesEffectOrIsRefused` and `TestALongListGetsTheRulesOfItsRegisteredTypes` in `test/commands`, and `TestAHeaderIsTakenWithoutAProfile` in `internal/core/registry`.
