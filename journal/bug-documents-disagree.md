# The documents disagreed in 22 places

**Who found it.** A reviewer, which was a model, listed the promises of 94be405 and compared their sources (D1 to D22).

| ids | what settled it |
|---|---|
| D2, D4, D10, D15 | The weaker page described a bug, which is fixed: [L10](bug-L10-new-range-not-kept.md), [L9](bug-L8-export-displaces-session.md), [closed counters](bug-sync-overtakes-backlog.md) and [empty cells](bug-empty-rule-cell-resets-header.md). |
| D14 | The weaker page described the waits T3 and T4, which have their own entries. |
| D5 | A mark needs memory that a reboot clears and that no copy of a disk brings back. Without one a restart cannot be told from a reboot, so [T1's wait](bug-T1-T2-waits.md) applies. The README's known issues say so. |
| D7 | The alert was right. Its metric ends when a report is stored, before acknowledgements are gathered, and the manual had called it the stations' wait. |
| D21 | The manifest now asks for the disk that the sizing table gives. |
| D1, D3, D6, D8, D9, D11 to D13, D16 to D20, D22 | One sentence was wrong or incomplete, and is corrected. |

No behaviour changed for the last three rows, so they have no test.
