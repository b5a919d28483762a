# A check of the upgrade, and of what the commands say

The tester was a model that wrote none of the code. It read every change to the shards' apply path and to the server, and then ran real processes on a busy machine.

## Finds

| find | state |
|---|---|
| [A history counted readings that were never due](../bugs/history-invents-overdue.md) | Fixed |
| [`explain` missed expired evidence after a join](../bugs/explain-expired-before-a-join.md) | Fixed |
| [`status` blamed the network for a node that was too old](../bugs/level-too-old-comes-last.md) | Fixed |
| `meters remove` took 38 s for 1,901 meters if one was unknown, since it looked them up in turn | It takes 2 s |
| A node of 0.5 in a restored cluster ignores its recovery, and let in a credential that was not admitted | `docs/upgrade.md` says so |
| `cluster finalize` did not list the faults of histories and of figures that wait for it | Added |
| [A backlog does not clear inherited losses](../bugs/worst-keeps-filled-gap.md) | A known issue |

## What found nothing

- A cluster that 0.4 made ran under load with one node each of 0.4, 0.5 and 0.6. It stayed at level 3, and rose as soon as the oldest node was upgraded. It then went forward, back and forward, and was made final. The feed and 0.5's subscription each had all 7,326 readings once.
- A mixed cluster at level 4 got frames of both versions, backlogs, handovers, changes of interval, removals, erasures, a split and each new command. Each node's own feeds had the same hashes, also after all were killed and started with 0.5.
- 0.5's commands, agent, backup and PostgreSQL forwarder worked with the final cluster.
- A backup of 0.5 was restored by each release, rolled back and forward, and made final. 0.5's forwarder and `tail` kept their places.
- `experiments/shardlogs` compared 4,479 logs with 0.5. One differed, whose test marks a time as a guess at level 4, as no node does beside 0.5. The script now leaves that mark out. After the fixes, all 4,059 logs of a second run agreed.
- While a zone of twelve nodes was rebuilt, none of 1,323 statuses said `unavailable`.
- After a subscriber was killed, `status` and `consumers list` both gave 38. An import that lost its answers counted 120,000 as added, 80,000 as perhaps new, and none as known.
- A badly served meter kept its 40 losses through two joins, late readings, a split and a put of its old session.

Not tried: a raise from level 2 under load, 0.5's MQTT, Kafka and network-server forwarders, and its `sync`. The page was tried only through the project's own tests in Chromium, and one of their screenshots.

## Changed tests

| test | verdict |
|---|---|
| `TestUpgrade`, on an old disk | As strict. It forbids a panic as before, and now also demands the message. |
| The two expected failures of `L12` | Replaced by a refusal at both old levels, and by the same scenario at level 4. A leader of 0.5 still takes reports while a node of 0.4 holds the level back. |
| That of `T3` | Stricter. It runs whole nodes from level 2, and allows no late verdict. |
| That of `reissue-after-step-two` | As strict as can be, since the key no longer exists. No credential that cannot open its data is issued unasked. |
| `test/formats`, stored and sealed | As strict. Only the expected level changed, and keys must now leave the disk with no command. |
| `TestStatusFollowsAnUpgrade` | It demanded `unavailable` where nothing was refused. It now has both cases. |
| `TestNodeWithAnOldTopologyDoesNotCallAnUpgradeUnfinished` | As strict. The old disk is made by hand, and the demand is the same. |
| `TestAWrongNetworkServerAddressIsRefused` | As strict. A silent address is refused once a gateway has reported, and no name is registered before that. A closed port is new. |
| The script `paging-skips-devices` | Stricter. It deletes at the second page however many calls came first, and cannot run unless there is one. |
| The script `standstill-alert-blind` | As strict as `deadline-alert-blind`, which it replaces. It still needs an alert for 100 late verdicts, though that is now a warning. |
| The tests of the estimate of overdue readings, and of airtime | Deleted with those claims. A wrong key now shows as overdue only for a meter with an interval. |
| Those of bursts, of a lost answer, and of the report's columns | They demand the new wording, and forbid the old claims. The test of bursts needs `--silence-after` for `healthy`. |
| Those of the pilot, the deadline's alert and a known fleet's rates | Each failed with a fault planted: a single value, one histogram, and a rate too high by half. |
