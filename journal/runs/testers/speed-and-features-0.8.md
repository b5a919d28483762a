# An outside test of the speed work and the features of 0.8

The tester is a model that wrote none of the product. It had about 50 minutes, on six cores of a busy machine, so nothing here is a measure of speed.
It ran the unchanged programs as separate processes, from dd2330fb on, and built them again as fixes landed.

## What it found

Each find showed at least twice, and not with its trigger left out. All four are fixed. Release 0.7 has none of these features.

| find | cause | state |
|---|---|---|
| With the manual's SQL, `meters correct --readings` gave a `conformant` meter's readings with the 8 bytes of tag before them. | The tag was removed only from lines that named the profile, and the SQL named none. | Fixed in 5b063d4d. The script passes. |
| `report --read-within` said that repair had added 100 points where it had added none. That happened once the verdicts had expired and the readings were still held, as they are with no consumer. | It checked how far back the readings reach, but not the verdicts of late clean copies. | Fixed in 742963cb. The script passes. |
| During an upgrade, `meters import --tag` and `meters set --tag` succeeded and stored no tags. | A node of 0.7 took the call, and dropped the field. | Fixed in 742963cb. The script passes. |
| A meter was registered as `conformant`, with readings of 40 and 48 bytes on one port. Its old firmware's 48-byte readings were delivered without their first 8 bytes. | Only the length says whether a clean payload has a tag. The manual warns of that length, but the import takes the two formats. | Fixed in 53c4fb12, which refuses them. The script passes. A wrong registered length would still cut readings, as promise 1 now says. |

`frame tag-keys` also refused the `0x` before an EUI, which the import asks for. It takes it since c2f627cd.

## Faults under load

An earlier tester's [checker](checker.md) recorded what stations, two or three real agents and several consumers sent and got.
In every run meters joined, were removed and were erased, thousands of silent ones were imported and changed, and stations had backlogs. Of the copies, 60% were damaged.

| run | reports | result |
|---|---|---|
| Splits, an added node and backups, with a node cut off and one stopped | 406,000 | Passed. |
| Splits with overlapping faults: power cuts, full disks, an old disk, slow syncs | 408,000 | Passed. |
| A surge to 30,000 reports a second, and a node killed, throttled, slowed, wiped and cut off | 1,201,000 | Passed. |
| Single faults of each kind, with 400 stations and a minute of history | 926,000 | Passed. |
| Five replicas, with two faults at a time | 305,000 | Passed. |
| Changes of shards or nodes amid single faults, at 6,000 reports a second | 550,000 | Passed. |
| From 0.7 node by node, all the way back, forward again and final, with wiped disks and splits | 612,000 | Two complaints, both the checker's error. |
| The same with kills, and made final during a split | 407,000 | One frame waited, as documented. |
| After the last fix, at 53c4fb12: overlapping faults and changes of nodes, with round trips of 60 ms | 409,000 | Passed. |

No reading in those runs was wrong or repeated, and no verdict was late, though none is timed while faults overlap. Three things looked like finds, and were not:

- The checker wanted `FindCopies` to return copies whose verdict is `counter_used`. That call leaves them out, and its code is that of 0.7.
- A lone clean frame came 19 counters late, from firmware that the registry did not expect, and gave no reading. [It waits for a second frame](../../../docs/frame.md#counters). In a small script, both releases delivered 0 of 12 such frames alone, and all 12 after a second. `explain` says of it that it "has only a MIC", although it has a tag.
- A first run with overlapping faults failed widely, because two parts of the checker imported the same meters. With that mended, its seed gave the second row.

With a minute of history, 16 of 1,050 pairs of copies that only a second pass can join gave no reading. Their reports may have expired first, which was not traced. With the default history, no pair that came apart was missed.

## What else held

The tester's own scripts made their `plain` and `conformant` frames from the manual. Those of other profiles came from the product's encoder.

- **Imports.** Two imports gave 120,000 meters different sessions at once, while nodes were killed. Each meter ended with one current session, on three nodes and on six. Imports that were killed, and that raced removals, erasures and twins, lost and repeated no reading.
- **Labels under faults.** Those meters' ids and tags changed four times, while nodes were wiped and paused and shards split. No node gave an old label afterwards. One first run missed four readings, since its `tail` began at the newest, and the runs from the oldest missed none.
- **Restores.** A backup was taken amid traffic, a split and a kill, and the cluster was lost. PostgreSQL ended with each of 10,965 readings once. So it did with 12,862, from a backup of 0.7. The import that was meant to overlap those backups had ended first.
- **Level 6.** New nodes refused tags, `conformant`, version 3 and `alarms set`. After they had imported 60,000 meters, 0.7 gave the same export. Of seven backups around `finalize`, 0.7 restored four whole and refused three, and this release restored all.
- **Rescues.** With gaps, late copies, a split, a wiped node and a kill of all nodes, `report`, `meters worst` and the table's `rescued` all matched the tester's count of 1,359. `report` also matched through an upgrade and a return to 0.7.
- **`conformant`.** Two runs gave 32,184 readings, with unusual headers, shared addresses, old firmware and killed nodes. None was wrong or repeated, and no clean one was lost. The network server got 14 rebuilt frames that differed from those sent, all for uplinks with ACK set or ADR cleared, which is [a stated limit](../../../docs/frame.md#the-conformant-profile).

## From the manual alone

| task | could it be done | what was seen |
|---|---|---|
| Be a maker of `conformant` meters | Yes. | The manual's formulas gave the same key as `frame tag-keys`, and the same tags as the C code at all 231 lengths. The JavaScript codec was not run. |
| Ids and tags | Yes. | 34 awkward texts came out alike in `tail`, the export, MQTT, HTTP, PostgreSQL and an in-process Kafka, also after an erasure and a restore. Six were changed on import, such as `NULL`, `\N` and an id with a leading `'`. Control characters were refused. |
| Meters read within some days | Yes, but for the second find. | Across a real midnight in Kabul, the nodes, the table and the manual's SQL all gave the tester's count. After a restore the command refused. The table had 146 rescued rows where `status` had 144, perhaps from meters that were erased while the forwarder caught up. That was not traced. |
| Gateways, `worklist` and `alarms` | Yes. | A dead, a deaf and a damaging gateway were named, and each fired its alert in Prometheus, with thresholds of a minute. Meters got the five right causes. All three were listed after a node was wiped. The deaf one's metric was absent 10 s after a rolling restart, perhaps still acknowledged, and present after 140 s. A gateway whose packet forwarder sends no keepalives counts as down, not deaf. |
| The dashboard, in Chromium | Yes. | Look-ups by id and the exports worked, and markup in ids stayed text. |
| `bridge` | Yes, against a stand-in server. | All 600 frames came, through an outage of the server and a kill of the bridge. One was overtaken by its meter's next frame and was not in doubt, which fits the known issue `quick-frame-overtakes-reading`. |

Not tried: thin links between nodes, wrong clocks, `sync`, a fleet of millions, and any real network server or meter.
