# A test of the fixes for kept frames, cold sessions and counters

A model that wrote none of those fixes ran them on real processes, for half an hour on a busy machine.

## What it found

All three came with the fixes, and are mended. Each script passes in its control, and with release 0.6.

- [A slow gateway clock delivered frames from after a disabling](../bugs/slow-gateway-outlives-a-disabling.md). Its mend opens an older bug again.
- [A handover could open counters that had readings](../bugs/chance-mark-reopens-counters.md).
- [A frame from before a handover was taken for a restart](../bugs/handover-mark-says-counter-reset.md).

## What held

| run | result |
|---|---|
| Random handovers, lists, removals, changes of EUI, splits and replays of every frame, while nodes were killed and paused. It ran with 600 and 6,000 meters, and with 600 beside a node of 0.6. | No reading came twice, and none was wrong. It did not judge missing ones, since handovers close counters. |
| 12,000 meters were handed over too high, and corrected after a split and restarts. All nodes were killed after their readings, and a third handover and a replay followed. | Each reading came once. |
| A backlog of 10,000 forged `plain` frames, beside closed counters a wrap back, and across an import. | None was delivered. The failed trials stopped at 4,253, and with 0.6 at 3,555, where the buckets open with 11,520. Later real frames came at once. |
| All of `test/commands` with `-tags integration`, and eleven tests of `test/faults` on counters, late keys, backlogs and rejoins. These ran before the mends. | They pass. |
| The simulation's tests of this area, and the testers' earlier scripts on it. | They pass, but for `reboot-strands-a-cold-backlog`. |
| `TestUpgrade` from 0.6. | Two of its three cases pass. The run's ten minutes ended during `every-disk-rebuilt`. |

## What it did not try

- The renewal of frames after 60 hours, leaps of the clock, and tombstones, which all take days. It only read those changes.
- A handover's correction across a restore. A consumer's reading then takes the handover's mark away, so the right list may no longer mend the counter.
- Nodes with wrong clocks, and a cold session with over 2,000 runs of unused counters.
