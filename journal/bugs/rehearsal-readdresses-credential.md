# A change of a rehearsal's nodes gave their addresses to the live credential

**Who found it.** A model found it by reading, while it mended the admin's record of changes on ca96bc93.

**How it showed.** After `cluster add` or `remove` with the live admin's credential and a rehearsal's `--server`, later commands with that credential went to the rehearsal.

**The cause.** Each change of nodes saved the cluster's addresses in the credential, whichever cluster had answered.

**The fix.** The credential already knew when it had visited a restored cluster at none of its own addresses, and saved no list of barred nodes then. It now saves no addresses either.

**The test.** `pki.TestARehearsalsAddressesAreNotSavedInTheLiveCredential`.
