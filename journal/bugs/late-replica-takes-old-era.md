# A shard that was lost twice could begin again in an older era

**Who found it.** CI, on 62bd84c4, on a busy machine.

**How it showed.** In `TestAShardThatLosesEveryReplicaAgainBeginsInALaterEra`, the shard went from era 2 to era 1, and a stored cursor was refused. The lost nodes would have overruled it on their return.

**The cause.** `accept-loss` told the newest era to the replicas that existed as it ran. The logs show a third lost node being marked dead half a second later, which placed a new, empty replica. By our reading it heard of the force from the others, and began the group, having been told nothing.

**The fix.** A replica asks its node's topology at the moment when it begins an era. The round of calls that told them is gone.

**The test.** `TestAForcedLogGoesAboveTheEraThatItIsTold` in `internal/replica/simulation` now restarts the replica first. With that restart, the old code began era 1.
