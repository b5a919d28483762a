# A check of the fixes to the agents and to `tail`

A model that wrote none of them read the changes, and ran them as separate processes beside release 0.6, on four cores of a busy machine.

## Regressions, both mended

- [A flood took a busy gateway's room](../bugs/flood-takes-busy-gateways-room.md). It showed in both of two runs, and not with release 0.6, without the flood, or with the mend.
- [`tail` hung under `flock`](../bugs/tail-hangs-under-flock.md). It did not with release 0.6, with a lock on another file, or with the mend.

## What held

- Nineteen earlier testers' scripts for the agents and `tail`, and four for failed syncs, torn lines and `--station`, passed before the mends. The two for a shared agent and the one for torn lines were run again after them, and passed.
- The script for a failed sync, which now heeds a refusal that names `--allow-repeats`, still fails on release 0.6, with 1,968 of 3,000 readings in the file.
- A shared agent with one thread put 9 MB in its overflow, and was stopped and started while it served that. Each of 6,000 frames gave one reading. The file that it was serving was served again whole, so 536 got a second verdict.
- Five runs of `tail --cursors`, by release 0.6 and this one in turn, printed each of 2,500 readings once.
- `TestStationClocks` and `TestFloodingStation` passed with the mends. Eight of the new tests of `internal/station` passed eight times under the race detector.

The two changed tests of thinning are stricter than before: one no longer skips a restart, and the other allows half the loss.

## Not tried

The overflow with a network server, on a full disk or across a kill; a suspend or a step of the clock; an agent that goes back to release 0.6 with files in its overflow; and nodes of mixed releases.
