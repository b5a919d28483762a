# Check of the fixes of kept frames, clocks and erasure for 0.7

A model that wrote none of them checked 0e154fec, ce58a977, 17bd9e5b, 82d782ae, c9fec269, c2c9e336, 135bdd61 and fb04bcd4.

## What did not hold

- [A node of five or more dated reports too early after a suspension](../bugs/suspension-backdates-reports.md). That is fixed.
- [A disabled device's guessed frames expired in a shut shard or a leap](../bugs/shut-shard-drops-a-disabled-devices-guesses.md). That is fixed.
- [The repeat of a quick second erasure spares guesses](../bugs/quick-second-erasure-spares-guesses.md), as its author said. The fix stays, and this is listed.
- The manual did not say that a shut shard keeps an erased meter's frames. On the rig they lasted ten days, gave no reading, and went at the opening.

## What held

- The tests of all eight fixes failed with the fixes taken out.
- All 22 scripts of `erasure` and `frames` passed on real processes, as did `repeat-takes-guessed-backlog` and `slow-gateway-outlives-a-disabling`. `reboot-strands-a-cold-backlog` still shows, as listed.
- Five real nodes took 1,534 readings while one, two and four were paused for 12 to 14 s, and two were killed. None was lost, or dated over 0.12 s off.
- Both sweeps of the simulation passed with `-first 91001 -seeds 40`, and after these fixes with `-first 92001 -seeds 20`.
- By reading, each changed rule of a shard is behind level 6. The new renewals use a step that level 5 has.
- `experiments/shardlogs/run.sh` replayed 3,193 logs of release 0.6's leaders to the same bytes. Of this tree's 27,887, one differed. A test's rig had relayed an erasure's keys below level 6, which the registry never does, and that log agreed without them. The rig now does as the registry does, but the script was not run again.
- On the rig, a restored shard that was shut for up to 20 days delivered its witnessed readings, also of a session that its backup lacked. A renewed guess went after its meter's erasure.

These are single runs of one shard with uncorrected wrong keys, without fb04bcd4's renewals and with them. In each, 50 sound meters' first frames then came within a minute.

| wrong keys | shards | day | frames that wait | paid trials |
|---|---|---|---|---|
| 4,000 that send once | 12 | 6 | 0 and 127 | 3,041 and 4,327 |
| 4,000 that send once | 96 | 12 | 0 and 2,504 | 1,184 and 1,905 |
| 500 that send daily | 12 | 6 | 2,000 and 3,321 | 2,919 and 3,489 |

So renewals spend more of the bucket, through its usual charges.

## Leads, all from reading

- If two of three clocks are wrong alike, the right node now dates reports as they do. A node that has just started goes by its own until it hears most peers.
- A first `plain` frame that awaits the budget can still expire in a shut shard or a leap.
- A wrong list's frames can grow to a sixteenth of the room, which ends the renewals of far frames and guesses too.
- A forwarder's `restoreGaps` counts an earlier restore's two days from its start, and the shards now count from the opening. That matters only after a second restore, for a store that the first did not read.
- A guessed frame of a device that was once erased, has returned and is now disabled is not renewed.

`TestUpgrade` with release 0.6 was stopped unfinished on a busy machine, so no cluster of both releases was checked.
