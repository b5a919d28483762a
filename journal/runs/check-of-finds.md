# All the testers' scripts together, and new seeds

The tester was a model that wrote none of the code. The machine was shared, with a load of 100 to 240 on 32 cores.

## The scripts

The set is those of `edges/` and `sets/fixed`. [finds.patch](finds.patch) has every adaptation. Apply it in a copy of the scripts' folder with `patch -p1`.

| run | result |
|---|---|
| All 156, on f8c175ab | 154 passed. The other two are below. |
| `figures/deadline-alert-blind` | It failed, since such waits now have [a metric of their own](../bugs/deadline-alert-blind.md). Its copy `standstill-alert-blind` has taken its place in the set, and passes. |
| `replica/last-good-copy-dropped` | It could not run, since only 785,950 of its 800,000 reports were acknowledged in 45 s. Alone and unchanged, on 220cfdf8, they took 20 s, and it passed. |
| 20 that bear on later changes, on 220cfdf8 | All passed, with `known/L13-mosquitto-drops` among them. |
| All 156, on d41f45e4 | All passed in one run, of 16 minutes. |
| All 156, on 7628fd02 | All passed in one run, of 17 minutes. |

Another model made those last two runs, on 14 shared cores. It ran no script again and adapted none further. It found that the patch gives exactly the copy that ran, and agreed with the verdicts below.
Use the copy's own `sets/fixed`, since it names `standstill-alert-blind`:

    ./run-all SOURCE ^edges/ $(cat sets/fixed)

## The adaptations

| adaptation | verdict |
|---|---|
| `credential admit` and `cluster recovered` after a restore or an accepted loss, in two rigs and three scripts | As strict. They are the manual's new steps, and none of those scripts revokes a credential. |
| `--lossy-broker`, in three scripts | As strict. Their mocks answer no subscription, and no judgement changed. |
| `--replicas 1`, in two scripts | As strict. There is one broker. |
| `--wrong-key` for `meters correct` | As strict. All five corrections are still demanded. |
| `L13-mosquitto-drops` takes a refusal | As strict. The forwarder must say why, and all 20,000 readings must wait. |
| `paging-skips-devices`, and its mock | Stricter, since it demands a second page. |
| `standstill-alert-blind` | It has the same trigger and limits, and takes either alert. The one that now fires is a warning, where it was critical. |
| The checker's step `exceed` sends a ticket | This tester's own, so another must check it. Its puts and removals could be refused for having no ticket, whatever their input. With one, the step passes. No script of the set uses it. |

Two unchanged scripts now pass at an earlier guard, so each was also run once past that:

- `accept-loss-revives-barred` left the cluster shut. After `credential admit --all` and `cluster recovered`, the revoked consumer still read nothing, while the admin read all.
- `newer-backup-after-older` ends when `restore` refuses. With the `--accept-repeats` that it asks for, the table got all 1,000 readings.

## Fixes that had only been read

The earlier checks had aimed no fault at these. Each ran on three real nodes, with d41f45e4 or that commit and the one fix.

| fix | attempt | result |
|---|---|---|
| An owner's settings | The table had row-level security and a slow trigger, and its role had timeouts and unusual defaults. | The forwarder worked, but [`restore` failed](../bugs/restore-meets-statement-timeout.md). That is fixed. |
| The loading job | The manual's text ran about 470 times on that table, through kills and pauses of two forwarders, kills of nodes, three splits, a restore, and the promotion of a standby that lacked over 1,500 rows. | In both runs, the table and the job had each of 7,300 readings once. |
| Data that was set aside | 0.5 accepted a loss, once with a split that the survivor had missed, and was upgraded. Each node was then killed around its `cluster discard`, under load. | In both runs, no erasure was called complete while such a file remained. The other meters' readings all came once. |
| The agent's relay | The server's first address was dead. It then moved while DNS was silent, turned slow, and moved again. | In one run, all 224 uplinks came once. Joins were lost while no server could be reached, and 2 and 6 more at the two moves, at two a second. None came twice. |
| A wiped node's port | Nodes started empty with no `--listen`, on first, renewed, replacing and restored credentials. | All five joined. |

## New seeds

| seeds | runs | failures |
|---|---|---|
| From 79100000, on f8c175ab | 754 | One, of [a loss that was not listed](../bugs/wrong-clock-widens-erasure.md). The model's excuse for it now goes by the shards' clocks, which another must check. |
| From 79101000, on 9305bab2 | 678 with overlapping faults, and about as many with single ones | One never ended, since [referrals went round](../bugs/referrals-without-end.md). That is fixed. |
| From 79102000, with that fix | 98 | None |

## Other changed tests

These were checked only by reading.

| test | verdict |
|---|---|
| `TestSharedAddress` | It has 128 meters at an address, where it had 300. That is all that level 5 allows. Larger, older crowds are a known issue. |
| `TestAcceptedLoss` | Stricter. Only its new demands are left out with few seeds. |
| `Handover` in `TestKeptFramesOutlastTheCorrectionOfAnEUI` | As strict. Without it the counters would be open, and the test would show nothing. |
| `PerhapsNew` in two sums | As strict. Those meters counted as known before, and the sums must still be exact. |
| The pilot's `replayThrice` | As strict. It has the same seeds and limits. |
| Twins in the registry's model | A little milder, and right. A session that had lapsed before its removal no longer stops another meter with its keys. It still must deliver nothing itself. |
| What a witness has missed, in c9c2c4c6 | As strict. It demanded silence, though the witness can be behind. The notice is true for one that has missed nothing, too. |

`ReweaveStoodStill` has since been made critical. A second model read the changes to `history/checker/limits.go`, which is as strict, and to `excuseIfBackdated`, which is milder by the listed `wrong-clock-widens-erasure`.
