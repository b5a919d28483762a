# A check of the fixes to lists, handovers and restores

A checker, a model that wrote none of them, read 998f7eb4, ac608c6d, 9c592d5d and 57ff3b6c, and two changes of tests.

## What did not hold

- 9c592d5d lost readings where the program before it did not: see [repeated-wrong-handover-stays](../bugs/repeated-wrong-handover-stays.md). It is fixed.
- 57ff3b6c said that a known meter's new session stayed closed although it was open from the list's counter, and otherwise counted it twice. It took keys that had been handed over under another EUI.
  The registry puts such a session from 0 first, and that put asked to reopen too. It no longer does. `TestAKnownMetersNewSessionIsSaidToStayClosedByItsOwnCounter` failed before. This was not run on real processes.

## What held

- The four fixes' scripts gave the expected results on real processes, and the two of restores did again after the fix above.
- `TestASetIsAMapOfItsCounters` now reopens handovers, takes stores' readings, repeats handovers and checks what is said to stay closed. No counter was delivered twice or closed too soon in 100,000 runs.
  It fails for each of eight mistakes that were put into those rules, within 3,000 runs. The usual 100 runs can miss some.
- By reading, nothing changes a shard's state below level 6. A node of 0.6 passes over a change that has only `beside`, and the list of meters that stay closed is only in the answer. No mixed cluster was run for this.
- 15bfeefc changes only when tests start. The limits, sleeps, load and seeds of `TestOverload` and the others are as they were. `TestQueue` passed five times, and its changed case holds others back for longer than the old one. `TestOverload` was not run.
- 407dfaf4 dropped only pairings of nodes that the manual does not allow. But its new cases only logged their readings' times, which 0.6 must get right. They now assert them, as do two more:
  an agent of 0.6 with this release's nodes, and the reverse. All seven cases passed, and those with 0.6 were within 33 ms.

## Leads

- `--reopen` also names a meter if the counter 128 above the list's had a reading that the row has forgotten, as after a jump of over 65,535 counters. The model test found that, and allows it. The advice to join again is then needless.
- It does not name a meter whose handover was at most 128 too high, though those counters stay closed.
- After a repeated wrong handover and its correction, `meters history` shows up to 128 counters ahead as lost. A meter that has had readings is expected that far ahead after any lowering.
- By reading: if a backup's wrong handover is still open to kept frames, the restore closes the stores' readings below it at once. A consumer that lacks them does not get them again.
