# An erasure after an upgrade missed addresses from before it

**Found** by a model that tested an upgrade from 94be405 under load. It saw six verdicts of an erased meter served, which dated from before the upgrade was final, and left no script.

**How it showed.** Meters were removed and added again at new addresses eight times during an upgrade, and erased once it was final. The `unknown_meter` reports at their three oldest addresses were still served, on real nodes.
That may not be the tester's case. Five upgrades under load, with 94be405's clients, faults and over 500 erasures each, of meters with one session, served nothing that was erased.

**Cause.** [An earlier fix](erasure-forgets-old-addresses.md) keeps every listing from level 4 on. Those that level 3 had already dropped stayed lost, although their sessions' rows still had the EUI and the address.

**Fix.** If a meter has four listings or more, an erasure at level 4 first has every shard search its rows for that meter's ended sessions. An erasure before the upgrade is final still misses them, which is part of L12.

**Cost.** Such a call makes one pass over each shard's rows.

**Test.** `registry.TestAnErasureFindsTheAddressesThatTheThirdLevelUnlisted`.
