# Check of changes of membership, and of the limits on a node's work

A model that had written none of these fixes checked them on real processes, on four busy cores.

## Finds

- **A rehearsal's damaged directory overruled the real restore,** and lost acknowledged readings. [That is mended](../bugs/corrupt-rehearsal-overrules.md).
- **Long filters now stop readers of many shards.** The Go client has a stream for each shard, and each carries the whole filter. With 32,768 meters that counts 65 times, so one credential can read 126 shards at a node.
  Of two such readers on three nodes with 256 shards, the second got 123 shards, and the reason. Release 0.6 served both. Nothing is lost, and a credential of another name has its own quota.
- **A station with one address keeps redialling a node whose network is slow.** That node asks it to leave, and yet takes it again. A shared agent with 300 gateways made 90 connections a second, where 0.6's made none. Its reports were acknowledged as before.

## A lead

`cluster discard --yes` on a node that is not ready asks only for a metadata leader. If the best survivor dies before it has sent a shard to anyone, what another has set aside is that shard's last copy, and by the code the command deletes it. Release 0.6 refused.
Several runs had such shards, but the metadata group then mostly had no leader either, and the command deleted nothing. No run showed a deletion. To refuse while any shard has no leader would close it.

## What held

| what | result |
|---|---|
| A shared agent with 1,000 gateways, and a node killed, at 4,096 and 1,024 open files | Acknowledgements kept up. At 1,024 the nodes stopped at 788 files, and `status` said why |
| Six imports of 130,000 meters at once | All were stored in 8 s, against 7 s on 0.6. With the cores shared by four other tests, five gave up on silent nodes, which was not tried on 0.6 |
| 1,500 callers of the Go client that each put single meters | All 6,000 were added |
| `TestUpgrade` from 0.6, `TestThreeSites`, `TestAnyTwoOfFive`, `TestReplicasChangeUnderLoad`, `TestDeadNodesAreRemade`, `TestAcceptLoss` | They pass. One case of each of the first two failed beside other tests, by a full disk and by 34 ms, and passed when run again |
| The integration tests of `replica`, `commands`, `client` and `deploy` | They pass |
| 26 scripts of earlier fixes | They pass, `last-good-copy-dropped` only once it had the cores to send its load |

## By reading only

- **A meter's roll** frees the same rows in the same order as before, and ends with the same listings.
- **`/readyz`** beside a shard with no leader is sound. `/readyz?settled` and the manifest's probe are as strict as before. A node that restarts meanwhile fails both until that shard has a leader.
- **`TestEveryNextChangeKeepsTheRules`** is looser only where the fix requires it. A majority of the remaining voters must be current, and a live voter still waits for all that should vote.
- **`TestOnlyMemoryOrAMinorityKeepsANodeInTheWrongStateForGood`** excuses a judge only if it is outnumbered by the test's own count, and says so. The excuse also covers a node that has returned and stays marked dead, which it need not.
