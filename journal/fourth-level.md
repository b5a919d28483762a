# The fourth level of formats

Every changed rule of a shard since 94be405 is in one level, since more levels would multiply the mixed states to test. The level was added empty, before any of its rules.

The code had used "final" both for "at least level 3" and for "the newest level". Raising the constant alone would have turned off encryption, erasure and splits in every cluster of level 3.
So each feature now names the level that it needs, a leader is given its cluster's level as a number, and a cluster goes from 2 to 4 in one entry. The simulation starts 15% of its runs at level 3, and 20% at level 2.

The mesh has a new name, `reweave-peer/4`, contrary to [upgrade-levels](upgrade-levels.md). Without it, 94be405 on an old directory could meet a new entry before it had heard of the new topology.
The name `reweave-peer/1` is gone, since a rolling upgrade is owed only from 94be405.

`TestUpgrade` now starts from 94be405. On an empty directory that release asks for the topology and exits, so the refusal by its peers is tested on an old copy of a directory.
The test of readers that know no splits still runs d50e014's program.
