# A check of full disks, a forwarder's backlog and the last mends

A model that wrote none of them checked the changes from 0dcef1fb to 3f3d1d7e, on three real nodes that shared two cores. [The patch](check-of-disks-and-backlogs.patch) has the probes. Each figure is one run, unless it says more.

## A backlog reached the network server out of order

A forwarder began behind 12 readings from each of 2,000 meters, heard by 20 gateways. A cell has the readings, of 24,000, that reached a mock behind their meter's latest, which a real server drops. The forwarder confirmed them all, and listed none as in doubt.

| trigger | before | a reading waits for its meter's last | also while that one is passed over |
|---|---|---|---|
| None: each meter has one gateway | 0 | 0 | 0 |
| The server pauses for 1.5 to 8 s | 45 and 68, and 0 in three runs | 0 | 0 |
| 1% of datagrams are lost | 175 and 207 | 4 and 0 | 0 and 0 |
| 5% are lost | 1,140 | 10 | 0 |
| One gateway takes a random third of all readings | 6,413 to 6,584 in three runs | 0 | 0 |
| The same, and 5% are lost | 7,434 | 15 | 0 |

**Cause.** The pusher has a queue for each gateway, and several datagrams in flight. The earlier probes gave each meter one gateway. I had expected only the pause to matter.

**Fix.** Each meter's readings stand in a line, and one goes when the last is answered or given up. Nobody else has checked it.
Letting those of one gateway go together would be faster, but would leave the rows of pauses and loss. Lines for each shard would be simpler, but a split's children do not wait for their parent's answers.

**Cost.** The backlog took as long as before. `BenchmarkFleet`, at 5 ms and 30,000 readings a second, took 1.61 to 1.67 cores against 1.47 to 1.56, in three alternate runs each.
One meter's backlog now takes a round trip for each reading. By arithmetic, three days of kept frames at 40 ms hold their shard's confirmations for 12 s, which delays a busy shard's other readings.

**What is left** is `ignored-reading-is-overtaken`, which only the package's test shows.

**Changed tests.** The package's tests gave every reading to one meter, even in two shards. Eight whose subject is gateways or shards now name several meters, and assert the same. Four of them would otherwise wait too long.

## A lagging station adds retries

Two stations heard 100 meters, of which each sent twice, 3 s apart.

| the second station's delay | 0, 2.5 or 3.5 s | 5 or 8 s |
|---|---|---|
| Its connection stalls | 100 retries heard | 200 |
| It gets every copy that late | 100 | 300 |

Its copy of the first transmission passes for a third one on the former channel. Ignoring that channel would mend just this case, miss more true retries, and change measured figures. So it is the known issue `lagging-station-adds-retries`.

## What held

| change | trial | result |
|---|---|---|
| Room for a checkpoint | An import of 2.3 million meters filled all disks of 256 MB. All nodes were killed, and the disks then grew by a quarter | Ready in 8 s, and the audit passed |
| The same | Another program filled all disks just after an import, and all nodes were killed. In another run it filled one during imports and a split, with kills, before a second was wiped | The audits passed. A meter from each accepted call was still registered, as in the first trial |
| The roster on slow disks | At 20 operations a second, a station reported once. All nodes were stopped 3 s later, or killed 70 s later | It was still known |
| Paced sweeps | 400 copies with damaged addresses, 40,000 late keys, and three kills of one node or of all | All came within a minute |
| Passes for live copies | A storm's outage of three hours for 3,000 meters, with a kill and without. Also [the earlier probe](check-of-window-and-passes.md) | Both recovered 93.9%, and owed no pass. The probe searched just the one report |
| Held frames after an election | 900 meters of three profiles were imported late, around a pause, or a kill of one node or of all | All 5,400 came in order, in each of six rounds |
| Savings after a put | 600 lone far frames, under a wrong key or port that was then mended, some after a removal. No node, one or all were then killed | All came within 11 s |
| Interrupted migrations | 300,000 meters of abef19f, with too little room, three signals at three moments each, and two commands at once | Only SIGKILL left copies, and its exporter ended within 0.7 s. The last try gave each reading once |

The mends a1df6690 and df7fff6d were not tried, since the epochs were being rewritten. The migration's choice between builds was only read, and `--large-buffer` ran only in the benchmark.
