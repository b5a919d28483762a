# Late verdicts on 24 nodes, at the real load

## The question

Does this release give late verdicts under the conditions of [the run that once did](../twenty-four-nodes.md#on-separate-machines)? If so, where is the time lost?
That run had 24 nodes of 4 cores, 12M water meters, and 240,000 packets a second of a regional storm from 9,000 stations, for 16 s. Eight machines played it, and three of their audits failed. Its record names no injected fault.

One machine of 32 cores cannot say, since the nodes alone have 96, and [the simulation](../bugs/T8-H8-seen-once.md) carries an eightieth of that load.
The smallest cluster that repeats the conditions is that run's: 24 machines for the nodes, and 8 for the load.

## The answer

**It does not.** Three runs on new seeds, and a fourth in which a node was killed, had 45M reports. All 32 audits were clean, and the slowest verdict took 7.3 s.

A fifth run narrowed one load machine's link on purpose. That machine's audit then failed as the old ones had, while the nodes gave their verdicts in time.
So a load machine's link is enough to explain the old run. That is no proof that it did, since that run's logs are gone, and its program was not run again.

## The method

The program was b0482e38. The nodes had 24 AMD EPYC virtual machines of 4 cores, which they shared with the tunnel between the machines, and 96 shards. The load had 8 of 8 cores. Each run had a new cluster.

    reweave sim run --credential admin.pem --profile lean --scenario regional-storm --payloads water --meters 12000000 \
        --stations 9000 --rate 240000 --duration 16s --share I/8 --split-feeds --timeline 2s --json --seed S --start-at T

That is 710,000 reports a second. The old record does not give its profile or its shards, nor say for certain that its load machines had 8 cores, so those are my choices.
Every machine's CPU and network counters were sampled each second, and its stalled sockets and the node's metrics every 2 s.
The hosts withheld up to 1.9 of a node's cores, and up to 4.0 of a load machine's. Speeds vary between machines and runs. The 160 cores were held for 19 minutes.

## Every run

Each had 11.4M reports. All were acknowledged, none was refused, and nothing was wrong, lost or repeated. A range is from the best load machine to the worst.
A damaged copy is held for 4 s by design, and `--split-feeds` adds up to 2 s to a measured wait, so about 6 s is the least that the slowest verdict can show.

| run | seed | fault | slowest verdict, s | receipt p99, s | load late at p99, ms | recovered | audits |
|---|---|---|---|---|---|---|---|
| 1 | 824101 | None | 6.1 to 6.4 | 0.39 to 1.2 | 4 to 295 | 92.4% | Clean |
| 2 | 824102 | None | 6.0 to 7.2 | 0.22 to 1.0 | 3 to 97 | 92.3% | Clean |
| 3 | 824103 | None | 6.0 to 6.1 | 0.26 to 0.28 | 2 to 16 | 92.3% | Clean |
| 4 | 824104 | A node is killed after 7 s | 6.1 to 7.3 | 0.53 to 0.58 | 2 to 136 | 92.2% | Clean |
| 5 | 824105 | Three load machines have bad links | 6.0 to **19.9** | 0.26 to **14.0** | 3 to 89 | 89.6% | **One failed** |

The nodes' own `reweave_resolve_seconds` agrees. Of 1.1M held copies in each run, none waited over 5 s, except 38 in run 4, which waited under 8.

The tunnels were near their limit even with no fault. In runs 1 and 2, the two load machines whose hosts withheld the most dropped 9,000 to 40,000 outgoing packets each, and the other six none.
Just those two had slower receipts, and stations that reconnected.

## A load machine with a bad link

In run 5 the faults lasted from the load's first second until 2 s after its end. A load machine usually takes in 173 Mbit/s and sends 85.

| load machine | receipt p99, s | slowest verdict, s | audit |
|---|---|---|---|
| Five with no fault | 0.26 to 0.63 | 6.0 to 6.2 | Clean |
| Loses 15% of what it sends | 0.84 | 6.9 | Clean |
| Loses 35% of what it sends | 1.4 | 9.9 | Clean |
| Is held to 70 Mbit/s each way | 14.0 | **19.9** | **334,953 verdicts and 123,520 readings late** |

The old run had that shape: receipt p99s from 0.33 to 9.1 s from the same nodes, late readings as well as late verdicts, and only some audits failed.
An audit times a verdict when its own reader learns of it, over the link that its stations fill. Here the time was lost on that link:

- In every sample, the nodes' verdicts were within 88,000 of their acknowledgements, which is an eighth of a second's reports. No held copy waited over 5 s.
- The other seven machines' reports went to the same shards, and had their verdicts in time.
- The first late reading was acknowledged 1.0 s into the load, and its verdicts were seen at 20.0 s, which was 2 s after the link was restored. Their offsets lie in the first tenth of what their shard's feed gained in the run, so they were written at once.

## What this does not show

- The runs were as short as the old one, and the killed node's replicas were not rebuilt under load.
- Second passes were still owed when the audits ended, 60 s after run 1 and 10 s after the others, so their later readings were not audited. After run 1, about four a node were still owed three minutes on, while the nodes' counts of reports searched again were rising. I did not wait for their end.
- Runs 2 to 5 began from copies of the same new data directories, so each node warned at its start that its log was older than the machine's last.
