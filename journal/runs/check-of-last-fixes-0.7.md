# A check of the last four fixes, and of two changes to tests

A model did this. It did not run release 0.6.

## The row that a restore raises (76cb0797)

On real processes, 24 meters joined after a backup, with three profiles and first counters from 0 to 70,000. The restore read the only table, or one of two. Each table got all 144 readings once. `report` and eight meters' histories were the same before that commit and with it, but for the order of some lines.

On a shard's own code, 432 cases varied the profile, the session's past, its counter, the kind of put, and what two stores had. The readings were the same before the commit and with it. In 132 cases the count of lost readings was too low, which is [now fixed](../bugs/resent-frames-take-back-others-losses.md).

## By reading alone

| commit | what held |
|---|---|
| a949d0d7 | Only the time in a leader's command changes, so logs replay alike. |
| ac55ad73 | It applies from level 6. A named frame is still judged by the erasures of every meter with its keys, and is renewed only while its session waits for the operator. |
| 41382872 | The put from 0 could open nothing, and the put that follows it still asks to reopen. |
| 18f89918 | The test excuses a part of what it excused before, and nothing else. |
| ac04a25c | The test keeps its five cases, adds two, and demands the right times in four more. |

## A lead

A frame that [a renewal has taken past a handover](../bugs/renewal-passes-a-handover.md) may now wait for as long as the heir does, if a fast clock dated it after that handover. This was not run.
