# An earlier release's losses last until the upgrade is final (L12, open)

**Found** by a model that listed the known bugs of 94be405 from the journal and the code.

**How it shows.** A cluster whose nodes all run the new release keeps every bug whose fix changes a shard's rules, until `cluster finalize`. For example, a frame that is rebuilt before its keys come is lost.

**Why no fix exists.** Until then any node may go back to the earlier release, which must get the same bytes from the same log. Fixes that change only what a leader chooses to write work at once.

**Test.** `TestARebuiltFrameIsKeptBeforeTheUpgradeIsFinal` is expected to fail.
