# The documents disagreed in 22 places

**Who found it.** A reviewer, which was a model, listed the promises of 94be405 and compared their sources (D1 to D22).

| ids | what settled it |
|---|---|
| D10, D15 | The weaker page described a bug, which is fixed: [closed counters](sync-overtakes-backlog.md) and [empty cells](empty-rule-cell-resets-header.md). |
| D2, D4 | The weaker page described a bug, which is narrowed: [L10](L10-new-range-not-kept.md) and [L9](L8-export-displaces-session.md). The stronger promises stand, and the rest of each is a known issue. |
| D14 | The weaker page described the waits T3 and T4, which have their own entries. |
| D5 | A mark needs memory that a reboot clears and that no copy of a disk brings back. Without one a restart cannot be told from a reboot, so [T1's wait](T1-T2-waits.md) applies. The README's known issues say so. |
| D7 | The alert was right. Its metric ends when a report is stored, before acknowledgements are gathered, and the manual had called it the stations' wait. |
| D21 | The manifest now asks for the disk that the sizing table gives. |
| D6, D8, D9, D11, D12, D16, D18, D22 | One sentence was wrong or incomplete, and is corrected. |

No behaviour changed for the last three rows, so they have no test.

## Six promises that were narrowed

The first correction weakened these, and a second model compared them with 94be405 again.

- **D1: a forwarder sends no unanswered reading again.** The sentence is back, and [`lost-answer-repeats-a-frame`](lost-answer-repeats-a-frame.md) is open. Over UDP, a lost frame and a lost answer look the same. Never repeating would keep the promise, but each lost datagram would then wait for a replay, which the server drops once the meter has sent again.
  That was not tried. `netserver.TestAFrameWhoseAnswerIsLostArrivesOnce` is the expected failure.
- **D3: only two commands give up promises 2 and 3.** The sentence is back. A restore follows the loss of every disk, which the promises' assumptions already leave out. The page says so, and that takes nothing away.
- **D13: each release works with earlier consumers.** That sentence never changed. The note beside it comes from 94be405's own page on upgrades, and concerns only consumers from before that release. They work until an operator uses a feature that they cannot know. No node can make such a program read a shard that it never asks for.
- **D17: an ended session's keys are erased at once.** The sentence is back. It speaks of the session's row. Of the disk it was never true, since a log is not rewritten, and 94be405's page on erasure gave the same day for that. [`disabled-keys-stay`](disabled-keys-stay.md) does break it, and is open.
- **D19: everything but unconfirmed readings has a size limit.** That was wrong, and stays corrected. Promise 3 keeps a session's counters closed however late it is registered again. That takes some bytes for every session there has been, so no program can keep both sentences while it takes new sessions.
- **D20: waiting copies never pass an eighth of the memory.** The sentence is back, and holds. `space.WaitingRoom` had a floor of 75 MB, which now applies only where the memory is unknown. So a machine of under 1.2 GB refuses damaged reports sooner. The test is `space.TestWaitingCopiesTakeAtMostAnEighthOfASmallMachine`.
