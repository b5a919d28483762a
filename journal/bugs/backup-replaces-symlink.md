# `backup` replaced a symbolic link, and left its file old

**Found** by a model that tested the operator's tools on 03077ee7, as real processes.

**How it showed.** The link led to an off-site file. Each backup succeeded, and that file kept 100 of 300 sessions. `credential renew` did the same.

**Cause.** The new file was renamed over the link itself.

**Fix.** Backups, credentials and the authority are written to the file that a link leads to. A link that leads to no file is refused, since its volume may not be mounted.

**Test.** `TestAFileIsReplacedBehindItsLink`.
