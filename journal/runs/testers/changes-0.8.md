# The changes since release 0.7

The tester was a model, and wrote none of this code. It ran the unchanged programs as separate processes, on three cores of a busy machine, and followed the main branch as it changed. So no run came near 30,000 readings a second.
The network server, the HTTP receiver and ChirpStack were stand-ins, and PostgreSQL 15 was real. The stand-in network server acknowledged every frame, and dropped any that came after its meter's next.

## Finds

The first six showed in at least two runs, and not without their triggers.

| what happened | promise | cause | in 0.7? | at the end |
|---|---|---|---|---|
| A disabled leftover had a real device's keys, and the server failed to answer for the real one. Ten of its 15 readings were delivered under the leftover's EUI. | 1 | `sync` vouched for the leftover after a round in which the cluster had not seen every key. | No | Mended, and checked |
| An agent was paused for 4 s, or a gateway held its frames for 25 s, while another passed on the meters' next frames. The server dropped all 40, and the forwarder confirmed them. | 3 | An agent's word that the server had answered was enough, even when the forwarder had confirmed a later frame. It also forgets those after 10 to 20 s, so `full` frames that were held show it too. | Yes | The pause is mended, and checked. The held frames are the known issue `late-gateway-frame-is-confirmed` |
| An agent of 0.7 could not reach the server for 15 s, while the forwarder could. The server dropped 75 and 77 readings, and none was in doubt. | 3 | The forwarder vouches for such an agent by its own way to the server. | Yes | The known issue `earlier-agent-cut-off` |
| An import retired a length that only disabled or removed meters had. All 16 of their frames with one wrong bit were called noise. | A backlog is delivered however late | Only the live sessions' lengths were searched. | No | Mended, and checked |
| Frames of version 3 were kept before the upgrade was final. Of 820, 810 and 816 still waited at least 30 s after it was. A meter's next frame freed its own. | Kept frames are delivered once they can be | The migration marked no kept address as due. | No | Mended, and checked |
| A receiver answered large batches with 429 and `Retry-After: 5`, and got under 90 of 3,000 readings in 40 s. | Any refusal teaches the size | A half was tried only after a short wait. | Yes | Mended, and checked |
| Ten of 78 connection settings that `psql` takes were refused, each with its reason, such as a key in PBES1. This was one run. | libpq's settings work | pgx and the library for keys read fewer forms. | Not run | The manual names them |

One more is harmless. A node whose log is from below level 6 opens a new segment before it refuses, so its data is not quite left as it is. Release 0.7 then had every reading.

## What held

The checker was the one of the last testers, with a step that holds a node to a share of a core, and with version 3 among its frames.

| what was tried | result |
|---|---|
| Three upgrades from 0.7 under load, with ways back, kills, wiped disks, cuts, splits and starved nodes. One was made final beside a starved node, under load. | 780,000 reports. No reading was lost, wrong or repeated, and the two releases' replicas agreed. |
| Nodes at a tenth of a core, in clusters of three, four and five, with kills and cuts while their replicas moved. Seeded splits, an added node and a slow disk. | 930,000 reports. No reading was lost, wrong or repeated, and the slowest verdict took 7.0 s. |
| After the last mend, seeded cuts, a reboot, a rotted disk and a restored one. | 203,000 reports and no violation. |
| 22,000 reports a second offered to three nodes with 0.4 cores each, with a split and a kill. | Every refused report was taken later, within 50 s. The slowest verdict took 6.4 s. |
| Round trips of 400 ms, with syncs of 0.9 s beside a dead node. | The slowest verdict took 9.89 s, and 9.94 s on 0.7. Both refused most reports meanwhile. |
| Release 0.7's stations and audit against new nodes, with a kill. | 887,000 reports and no violation. |
| Nine runs of agents and forwarders under outages, lost packets, kills and pauses. They had standbys, the bridge, nodes of 0.7, and agents that were upgraded with an old spool. Meters sent every 11 or 13 s. | Each of about 37,000 readings was used by the server, or was in doubt. |
| The same load on nodes of both releases, in eight mixes of profile, damage, payloads, noise and crowding. | The new search recovered from 6 fewer to 19 more, of about 2,000 to 8,000. Only the totals were compared. |
| Version 3 from 180 kinds of meter, by registration, form and counter, after a split and restarts, and with late keys. | All 1,025 frames were delivered each time. |
| Removals and erasures of known and unknown meters, and new disabled devices, across a split, restarts and a restore, with both releases' `sync`. | Just the right ones delivered. |
| The steps for older data from 0.6, under traffic, and backups that each release restored for the other. | All readings came once. Older disks and backups were refused unchanged, but for the case above. |
| Eighteen other ways to turn down a batch; a catalog with all but seven tables closed; `status` and history after late keys. | Nothing was lost, repeated or untrue. A limit that was lowered mid-run, with 500, put 1,106 readings in doubt. |

The checker failed twice, and both failures were its own. A second pass delivered a few readings after its readers had stopped, and it took a frame that reused a counter for a copy of the earlier reading.

## Not tried

Buckets, fast clocks beside an erasure, and the room for new address ranges were only read. With long readings among the registered or retired lengths, noise took each node to 2 or 3 GB, which is `noise-builds-unused-tables`. Retired lengths now count towards that for good.
