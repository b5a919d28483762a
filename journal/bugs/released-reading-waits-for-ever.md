# A reading could block its gateway until the forwarder was restarted

**Found** by a tester, which was a model, by reading. A test with a mock of the feed shows it. Five runs on real processes, with a throttled link to the cluster, did not.

**Cause.** While a shard's withheld readings were being released, an early one could age again and fail its check. The shard counted as withheld already, so nothing took that reading back, and it was never asked about again.

**Fix.** Each failed check withholds all of the shard's readings that are out.

**Test.** `TestAReadingThatWasReleasedCanBeWithheldAgain`.
