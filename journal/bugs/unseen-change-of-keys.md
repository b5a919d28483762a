# Keys and counters that `sync` cannot see

**Found** by a model that read the manual's limits. Tests on shards in memory then showed the first three.

1. `sync` first meets a device halfway through a change of keys, and stores the mixed pair.
2. A meter takes up an AppSKey and leaves it between two rounds.
3. A meter really uses a new AppSKey with the old NwkSKey, and then gets a new NwkSKey. That looks like one change of both keys.

In each, `plain` frames and those of version 1 give garbage. Frames of version 2 wait instead, and expire unless somebody supplies the key.

**Cause.** A server gives only the pair that it has now, and ChirpStack announces no change by an operator. In each case `sync` gets the very answers that it gets for a sound device, and those frames do not prove their AppSKey.

**Tried.** Two ways of missing keys that `sync` could have seen are fixed: [during an outage](outage-loses-sessions-between-joins.md), and [on a disabled device](missed-join-then-disabled.md).
To wait for a second round before trusting a new device would delay every first reading by an hour, and a change may stay halfway for longer. No fix was found for the three above.

**Two more limits were read and left.** A device that restarts its counter loses the readings whose counters were used, since each counter of a session is delivered at most once. `sync` cannot read a default that is set for a whole server.
And no frame shows which of two devices with one address and network key sent it, so the operator's removal decides. `TestADeviceThatMayRestartItsCounterIsNamed` and `TestStoredTwinsDeliverNothingUntilOneIsRemoved` show what is done for those.

**Test.** `TestAChangeOfKeysThatNoRoundSeesWholeGivesNoGarbage`, which is expected to fail.
