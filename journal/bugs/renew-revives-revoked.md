# A renewal made a revoked credential valid again

**Found** by a model that tested credentials and bad input on 94be405.

**How it showed.** With one node cut off from its peers, `credential renew` sometimes renewed a credential that had just been revoked, and every node accepted the new file.

**Cause.** The command took the revocations from whichever node answered.

**Fix.** It asks the metadata group, by a change that changes nothing, and fails if that group does not answer.

**Cost.** While that group has no leader, only `--offline` renews.

**Test.** `TestRenewalNeedsTheWordOfAMajority`.
