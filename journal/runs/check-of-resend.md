# A check of the reports that stations send again

A model that wrote none of the code ran these on real processes: three nodes, four agents and 500 readings a second, of which a fifth needed two stations' damaged copies. The consumers were two tables, an HTTP receiver and `tail`. Each case ran once or twice, on a busy machine.

| case | result |
|---|---|
| A table or topic that `restore` had not read | 700 rows for 500 readings in one, and 400 in another. [Mended.](../resend.md#a-store-that-the-restore-has-not-read) |
| One agent restarted before the loss, and another came back 40 s after the rest | The table had 7,610 of 7,610 once, with every repaired one. So had `tail`, and the receiver had them all. |
| A second restore, of a backup taken while stations were sending | Both tables had 26,330 of 26,330 once. |
| A second restore of the same backup, while stations were sending | The named table had 23,210 of 23,210 once. The other's forwarder was refused, as the manual says. |
| A split after the backup. While stations sent: two nodes killed in turn, another split, one agent restarted and one killed | 1,209 of 11,610 were lost, and `status` did not call that station done. The outage had lasted 3 s, so the killed agent had stored nothing, and it never would have while acknowledgements came. By the code, a gateway that hears nothing had the same gap for 5 minutes. An agent now stores what it is asked for. |
| Meters that rejoined, were added or were erased after the backup, and `plain` frames | Each reading came once, and none of the erased meter's came again. |
| A meter that was removed after the backup | Its last readings were lost. [Mended.](../bugs/restore-loses-removed-meters-last.md) |

Not tried: a real reboot, a full spool, wrong clocks, repaired `plain` frames, a shared agent beyond its own test, and a store with millions of readings since the backup.
