# A check of the fixes to AppSKeys, handovers and `sync`

A model that wrote none of them checked f6d962e4, 4e47577a, 14c65e69, febf3a3f, 1a15c874, 0238cb95, 905dd384, 14daa631 and 4bc32198.

## What did not hold

| what | cause |
|---|---|
| [Seed 15 of the simulation lost readings](../bugs/erasure-ends-a-neighbours-wait.md). | An older limit, and not f6d962e4. It is fixed, and the audit is unchanged. |
| [No answer reached the change before a mistyped key](../bugs/mistyped-key-hides-an-earlier-change.md). | f6d962e4. It is fixed. |
| [A new leader did not name the meters whose frames wait](../bugs/new-leader-hides-waiting-frames.md). | f6d962e4. It is fixed. |

## What held on real processes

- `checks/frames-await-an-answer`: 60 waiting frames came after the answer, once and with their own payloads. Before it came 900 later readings of each meter, a kill of all nodes and a split, or a restore, or a join. No old AppSKey lay in the clear in any node's files, backup or log.
- With `STORY=mixed`, two nodes of 0.7 and one of 0.6 took confirmations with and without `--old-key-wrong`, and refused a counter. A suspension from before the upgrade was settled after it.
- `checks/saved-joins-outlast-kills`: all 60 readings of 20 sessions came after four restarts of `sync` in an outage, where 0.6 lost 48. No key was in its files or log.
- These scripts pass: `mistyped-key-outlives-correction`, `confirming-a-typo-keeps-it`, `disabled-time-comes-as-garbage`, `guessed-time-takes-later-key`, `meters-and-sync-together`, `restore-keeps-mistyped-key`, `finalized-restore-takes-old-key`, `disabled-in-outage-loses-readings` and `chance-mark-reopens-counters`.

## The changed tests

Each now gives the answer that the manual asks for, and none accepts garbage that it refused before. Two scripts are stricter, since they now require every reading. `disabled-time-comes-as-garbage` still fails on 0.6.
Its first version looks only for garbage, and so passes while 50 frames wait. `lives` always answers at once, so it no longer covers a confirmation with no answer.

A confirmation as in 0.6 does leave earlier late frames waiting, also where 0.6 guessed right. The command and `status` both say so.

## Unexplained

In one of 69 runs of the default story, some of the 900 later readings had not come after a minute, on four overloaded cores. That run kept no logs. The script now prints the status and the verdicts in that case. Twelve of the other runs paused nodes or the agent meanwhile.

## Only read

- 1a15c874 was not run on real processes, and nobody ran 905dd384 against a real ChirpStack.
- Renewal stops once a session with an unanswered change goes cold, as when its device is disabled again, or a week after a join. Its waiting frames should then expire within 72 hours.
- After `--old-key-until`, a session usually stays undecided for frames whose times are guesses. All kept frames at its address are then renewed until a counter is given.
- After two real changes with no answer between them, only counters can settle the first.
