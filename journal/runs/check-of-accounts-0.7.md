# A check of the fixes to meters' accounts

A model that wrote none of them read and tried the [hearings](../bugs/delivering-meter-called-silent.md) of level 6, the bound on [guessed times](../bugs/losses-dated-in-the-future.md), and the [log of a revoked agent](../bugs/hang-up-hides-revocation.md). The machine was overloaded throughout.

## Found and mended

- [An erased meter's last reading](../bugs/erased-meter-keeps-last-heard.md) was listed again when the meter returned.
- A real agent still logged its revocation only after 62 s, because the fix looked for an error that its transport never gives.

## What held

On three real nodes, 120 meters sent every 5 s for 80 s. At random they lost readings, paused, rejoined, used pending sessions and were displaced by stale lists. Promotions and removals came straight after a reading's acknowledgement. Two nodes were killed in turn, and every shard was split.

- All 1,626 readings were delivered, and each meter's `missing` equalled the script's own count.
- The report was the same with each node killed in turn, and after a backup and a restore.
- Beside a node of 0.6, the same run delivered every reading, no node logged an error, and the report was the same with each node killed in turn.

With another seed, two meters had one reading too few missing. Each had paused just before its pending session's first reading, and was promoted at once. At that interval the reading was still within its 5.5 s of grace, which is the likely cause: at 8 s the same seed was exact.
In a first run the script fell 28 s behind, so its meters were truly overdue at the end, and its count of `missing` could not be used.

By reading, every new note and command needs level 6. The replicas' bytes were compared only by the short simulation.
`test/formats` passed, as did the three fixes' scripts, eleven earlier scripts on sessions and figures, `TestMixedFleet`, `TestFleetBacklogNewestFirst` and `TestUpgrade/calm` from 0.6. `TestSplitsThroughAKillAndAPause` failed once, with refusals and stale copies while its cores were overloaded, and then passed. The fixes changed no existing test's checks.

Two later changes were tried too. Readers with equal and overlapping lists of meters each got just their own readings, though one of them and a node were killed. The refusal of `cluster discard` passed its test eleven times, and `set-aside-never-fits` still passes.

## Leads that were not tried

- A node passes hearings on for one shard after another, so a shard with no leader may hold up the others' too.
- A repaired copy whose address was damaged is delivered in another shard than the one that was told the time. If its time is a guess, it may be dated too early.
- An erased meter that was overdue, and returns with the same keys, seems to go on with its silence and its station.
