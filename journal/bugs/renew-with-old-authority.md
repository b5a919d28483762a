# An old copy of the authority overwrote good credentials

**Found** by a model that tested replication and the operator's tools on 94be405.

**How it showed.** After a rotation, `credential renew` with a copy of the authority from before it succeeded, and left files that no node accepts.

**Cause.** The commands compared only the cluster's id, which a rotation keeps.

**Fix.** Every command that loads the authority refuses one whose step is before that of the admin's credential. That covers `issue`, `cluster add` and `backup` too. `renew` also compares it with each file.

**Test.** `TestAnOldCopyOfTheAuthorityRenewsNothing`.
