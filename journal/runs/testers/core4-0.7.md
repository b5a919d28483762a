# Finds in the core, fourth round, at cfa3087f

The tester was a model. No completed run lost an acknowledged report that no accepted loss covered, or delivered a wrong reading, or one twice. Release 0.6 has all four finds.

| find | harm |
|---|---|
| [shut-shard-spoils-second-pass](../../bugs/shut-shard-spoils-second-pass.md) | After an accepted loss, the passes that are owed end with none of their readings |
| [waiting-shard-loses-repairs](../../bugs/waiting-shard-loses-repairs.md) | While a shard has no leader, its meters' frames with damaged addresses are lost |
| [choked-gatherer-loses-repairs](../../bugs/choked-gatherer-loses-repairs.md) | One node's thin or lossy link loses frames whose copies must meet there |
| [cut-links-stop-commands](../../bugs/cut-links-stop-commands.md) | Three cut links among five replicas stop imports and new subscriptions |

## The checker's runs

`core3/checker` made 17 runs, with about 300,000 reports at 150 or 250 a second, on three cores. It now gives `--replicas 3` to five nodes or more. Before that, three runs that asked for three replicas had five.

| what | round trip and loss | result |
|---|---|---|
| Two accepted losses among five, or with 48 shards; one amid a change | 60 to 250 ms, 1 or 2% | 3 passed |
| Four of six nodes with three replicas are lost, after a split | none | Passed |
| Growth from three replicas to five and back, with bad disks and erasures | 60 ms, 1% | 2 passed. One began with five |
| Cuts at two of five nodes, with pairs | 100 ms, 0.5% | Passed |
| Sites of two, two and one, with the link between the larger two cut | 30 or 80 ms, up to 0.5% | 3 passed |
| Two of five nodes fail, 1 to 3 s apart | 390 ms | Passed. The slowest verdict took 8.7 s |
| 200 shards, with a kill, a split, a pause, a wipe and a cut | none | Passed |
| `-mix` among six, with agents; then twice its first faults alone | 150 ms, 1% | The first had three late verdicts, of up to 11.2 s. The other two passed |
| 96 shards are all split | 40 ms, 0.5% | The splits outlasted the script's 90 s on starved cores. Nothing was lost, and the replicas were not compared |
| Four of six nodes are lost | 30 ms | Stopped, since all links fell silent while four clusters shared the cores. It proves nothing |

The record checks what [the checker's page](checker.md) lists, which is promises 1 to 4 and their kin. It does not check the promises on the risk budget, rates of repair, sizing, overload, wrong clocks or long waits.

## Pairs and lives

`core4/lib/pairs-with-faults.sh` counts the readings of 600 frames whose two copies lie in different shards, under one fault in each round.
Live pairs all came through kills, stops, pauses, cuts, flapping, crash loops, a split and 20% loss. Second passes gave all their readings through kills, pauses, wipes, splits, three cuts, thin links and 40% loss. So they did on three full disks, and with a link cut before the first copies came.

`core4/lib/lives-far.sh` ran 1,378 lives on five nodes 60 ms apart, with a fault amid each round's calls. One lacked a reading: a lone `plain` frame at counter 300, after a list with counter 0.

## Leads

- The late verdicts came as two absent nodes of five returned at once, beside a split and a new node. Three leaders had themselves elected again, then stepped down for want of a majority, and the next elections came 1 to 4 s later. The cores were shared, and two shorter runs did not repeat it.
- One of five restarts of all three nodes lost 2 of 600 live pairs. It was not traced.
- By the code, live repairs are also lost for a shard that is shut while others are open, and in a partition of which both sides serve some shards.
- By the code, five nodes whose sound links form a ring have no go-between, so each refuses the reports of the leaders that it does not hear.
- By the code, a second pass takes a partial page of siblings for the whole, although a silent replica may have more (`inAllShards`).
- Not tried: two calls on one meter at once, forwarders across an accepted loss, restores and upgrades beside delay, and over 200 shards.
