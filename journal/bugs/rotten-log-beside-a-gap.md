# A leader with a damaged log and feed kept both its followers behind for good

**Found** by a model that tested [the rule for checkpoints](../checkpoints-wait-for-backing.md), and wrote none of its code.

**How it showed.** A leader committed beside a gap, and its disk then lost a file of those readings and some of its log. The third node returned. With all three up, a consumer got 1,242,534 of 1,520,000 readings and waited, while the logs grew.
With the log left whole, it got all.

**Cause.** The leader could neither make the readings again nor send their entries, and it sends no snapshot with such a hole. The entries were whole in the log of the replica with the gap, which nobody asked.

| option | result |
|---|---|
| Send the snapshot with its hole. | Not built. It would lose readings that a sound disk can make again. |
| Have the leader exit, so that the replica with the gap passes its log on. | Not built. It depends on something restarting the node, and stops its other groups. |
| Hand over to the replica with the gap. | Not built. That one hands back to any whole voter at once. |
| **The follower fetches the entries itself.** | Chosen. Survivors of a loss and former members do so already, so no message is new. |

**Fix.** A whole follower whose snapshot fails fetches from a replica with a gap, for up to 10 s at a time. Once it has applied the entries, the leader mends its feed from it, and the snapshots succeed.

**Test.** `TestTheNodeThatWasAwayFetchesWhatTheLeaderCannotRead`.
