# A station may remember less than a restore needs

**Found by** a model that read the manual.

**How it shows.** A gateway with 64 MB that hears 170 reports a second remembers 9 minutes, and backups are 15 minutes apart. Any gateway forgets after an hour, however old the last backup is. `status` calls such a station `partial`.

| option, none of them built | why not |
|---|---|
| Give it a quarter of the memory | That holds 19 minutes, but the agent would take 42 of the 64 MB. Being killed for that on a busy day is likelier than the loss of every disk. |
| Move the oldest pages to the disk | It would write 450 GB a year to the flash of the smallest gateways, and a resend would have to page them in. |
| Have receipts give the last backup's time, and write only what no backup has | This is the likely fix. It covers a stale backup too, and writes nothing while memory is enough. It needs a new field in receipts, and the same paging. |

**It stays open,** as `TestABusyGatewayWithLittleMemoryReachesBackToTheBackup` in `internal/recall` shows.
