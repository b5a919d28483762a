# Equal damage stopped repair

**Found by** a model that tested repair on 94be405.

**How it showed.** One copy of each reading ended in 12 zeros, and another had a single damaged byte. Only about 50 of 300 readings were rebuilt.

**Cause.** The zeros joined unrelated copies in one group. Once that had a finding, every new copy was sent it. Its shard rejected the finding, and nobody searched the copy.

**Fix.** A copy that a finding does not explain leaves the group, or never joins it. That alone would let hopeless copies fill a group that never gets a finding.
So a group takes at most three addresses, and is parted by address after 1.2 s. Ignoring runs of equal bytes was rejected: a receiver that has lost its lock may leave any fixed pattern.

**Test.** `TestEqualDamageStopsNoRepair`, in `internal/core/search`.
