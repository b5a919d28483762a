# The tools at 27 million meters

**Question.** Which command or forwarder suffers most from a large fleet, or from its history?

    go test -tags integration ./internal/forward -run '^$' -bench Tools -benchtime 1x -timeout 40m -meters 27000000

Both fleets had 300,000 clean readings, heard three times, and no live load. Each cell is one run, on a machine whose load average was 35 to 190. So take the times as upper bounds, and compare the CPU.

On 18 cores, with external ids:

| | 1M: s | CPU s, with the nodes' | 27M: s | CPU s, with the nodes' |
|---|---|---|---|---|
| `meters import`, in 165 MB and 2.7 GB | 10 | 46 | 254 | 1,344 |
| `backup`, in 571 MB | 3.6 | 7.6 | 62 | 160 |
| `meters export` | 1.2 | 6.3 | 50 | 171 |
| `meters export --json` | 1.6 | 9.2 | Cut off by the run's limit | |
| `meters export --silent` | 0.2 | 0.6 | 5.6 | 17 |
| `status`, `report` and `meters worst`, also with `--json`; the lists of stations, consumers and credentials | Under 0.3 | Under 0.3 | Under 0.3 | Under 0.4 |
| `meters show`, `history` and `set`, by external id; `explain` | 0.2 to 0.4 | 0.2 | 0.2 to 0.4 | 0.2 |
| `tail` | 1.4 | 2.8 | 2.7 | 3.1 |
| `tail --audit` | 3.2 | 5.5 | 5.1 | 6.5 |
| `tail` by meter, time or station | 0.4 to 0.5 | 0.3 to 0.8 | 0.1 to 0.6 | 0.3 to 0.9 |

On four shared cores, where the larger fleet had no ids and the machine was quieter:

| | 1M: s | its own CPU s | 27M: s | its own CPU s |
|---|---|---|---|---|
| `forward postgres` | 6.3 | 2.4 | 3.1 | 1.6 |
| `forward kafka` | 3.3 | 3.8 | 2.2 | 2.7 |
| `forward mqtt` | 9.6 | 8.6 | 5.0 | 6.8 |
| `forward http` | 9.2 | 6.4 | 5.6 | 4.6 |
| `forward network-server` | 9.0 | 6.9 | 5.1 | 5.4 |
| `meters erase` | 0.8 | 0.1 | 0.2 | 0.1 |
| `meters set --list` of a million | 4.7, on 18 cores | 3.3 | 5.0 | 2.5 |

No forwarder depends on the fleet's size. `sync` loaded 100,000 meters from mock servers at 5,100 and 2,200 a second, which is above its default limit. A round of 1M with no server took 6 s, and one of 27M was cut off after 100 s.

## `meters worst`, and the memory of `restore`

Earlier changes had mended both, but neither had been measured at this size. The readings above give no meter any trouble, so these are from [the run of a disaster](runs/disaster-at-27-million.md), under its full load.
`meters worst` took 0.45 and 0.47 s, against 7.0 s in release 0.5, and `restore` took 704 MB, against 2.9 GB.

With `--limit 1000` it took 5.6 s. A shard reads all its sessions if the answer may lie in over 128 pages. That was left, since a higher bound would hold the shard up for longer at a time.

## `tail --meter` skips packs

This was the worst, though the table hides it: its time follows the history. The nodes unpacked every reading, and a day of 27M meters has 2.6 billion.
Each pack already has [a filter by meter](index-by-meter.md). A stream for up to 256 meters now asks those at the end of each pack, for at most 50 ms, so that its heartbeats go on. It trusts only whole segments, and stops at a fork.

With 7.2M readings, one meter took 1.19, 1.19 and 1.50 s before, and 0.48, 0.39 and 0.40 s after. Twenty took 2.29 and 0.67 s. Every output was the same as before. An empty feed takes 0.1 to 0.2 s.
The two programs ran one after the other, and the second had a quieter machine: `--since`, which has not changed, took 2.8 and 1.2 s. So the gain here is about threefold. No longer history was run.

**`--since` still reads everything.** It could skip segments by their files' times, as `meters history` does. But a node whose clock had been wrong would then leave readings out in silence. `--audit --meter` does too, since most verdicts are keyed by session and counter.

## An export formats on several cores

Six shards' pages were fetched at once, and formatted one at a time. These are three runs in turn, of 1M meters on 18 cores. The change also writes numbers without `fmt`, which was not timed apart.

| | before, s | after, s | its CPU before, s | after, s |
|---|---|---|---|---|
| CSV | 2.75, 2.97, 3.11 | 1.56, 1.67, 1.58 | 3.9 | 4.0 to 4.2 |
| JSON | 4.23, 4.42, 4.34 | 2.14, 2.32, 2.22 | 5.0 to 5.1 | 6.6 to 7.0 |

So JSON takes a third more CPU, and 150 MB in place of 92. It would be slower than before on a single core.

## Left open

The import's memory grows by 100 bytes a meter with ids, and by 64 without. A list of 270M meters would have to be imported in parts.

## The forwarders on two cores

One forwarder started and cleared a backlog of 300,000 clean readings in these times, each the middle of three runs. Three nodes had 6 million meters with ids and two tags, and shared two cores with the forwarder and its target.

| target | seconds | readings a second | memory |
|---|---|---|---|
| PostgreSQL | 5.9 | 51,000 | 330 MB |
| An in-process Kafka broker | 2.6 | 115,000 | 410 MB |
| Mosquitto, with a high `--rate` | 6.2 | 49,000 | 160 MB |
| A mock HTTP receiver | 8.1 | 37,000 | 200 MB |
| A mock network server, with a high `--gateway-rate` | 7.6 | 39,000 | 230 MB |

There `report --read-within` took 25 s and 410 MB, nearly all for listing the meters, and `meters export` took 38 s.

    go test -tags integration ./internal/edge/forward -run '^$' -bench Tools -benchtime 1x -timeout 40m -meters 6000000
