# A credential's expiry and a missed rotation went unseen if another had its name

**Found** by a model, as a tester of release 0.6. A nightly job and a running reader each had a credential named `billing`. The job's ended in 10 days, and `status` gave no warning. `credential rotate` took all three steps although the job was never renewed, and its next run failed.

**Cause.** A credential counted as replaced once any other of its name had been seen later. Nothing said which was a renewal of which.

**Fix.** A certificate names its origin, which a renewal keeps (`internal/pki/origin.go`). Only one of the same origin replaces it.
Where either names none, the name decides as before, since an earlier release's renewals would otherwise all count as abandoned credentials. So a credential of 0.6 is told from its namesakes from its first renewal on.

A restore issues `admin.pem` and `backup.pem` afresh. At first the lost cluster's two then counted as behind in a rotation, and from its second step `status` was degraded, as a model found when it tested this fix.
So a restore forgets the origins of those two names, until such a credential connects again.

**Cost.** A credential that was replaced by issuing a new one, and not by renewing it, counts until it is revoked or has been absent for 30 days.

**Test.** `TestOnlyItsOwnRenewalReplacesACredential`, `TestARotationDoesNotWaitForTheAdminCredentialThatARestoreReplaced`, and the script of this name.
