# A nightly job's credential ended with no warning

**Found** by a model that tested the operator's tools on 94be405.

**How it showed.** A consumer that read in batches had a credential that ended the next day, and nothing warned of it.

**Cause.** The alert looked only at open connections.

**Fix.** The roster now has the end of each holder's latest credential, and the nodes always share its consumers and admins, so that all hear of a renewal. The alert lasts until the holder connects with a new credential, is revoked, or has been away for 30 days.

**Cost.** A short-lived credential that was used once leaves the cluster degraded until it is revoked.

**Test.** `TestTheCredentialOfANightlyJobRaisesAnAlertUntilItIsRenewed`.
