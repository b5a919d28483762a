# Consumers that stop reading

## Problem

Each shard of a stream filled a batch of up to 512 KB, and unpacked 1 MB of its feed, before it waited for its turn to send. Sixteen consumers that had stopped reading held 1,172 MB, and 45 took a real node 1,470 MB above the others.

## Options

| option | finding |
|---|---|
| Fill a batch only in the stream's turn | Needed, but it leaves 48 MB of unpacked windows for each consumer |
| One goroutine and one window for each stream | No help for the Go client, which opens a stream for each shard |
| Make streams wait for a budget | Those that have stopped would hold it, and those that read would starve |
| End a stream that has been blocked for long | gRPC queues the status behind the stuck data, so its buffers stay. And a slow consumer may rightly block for minutes |
| **Budgets that take from the oldest holder** | Chosen |

A window between two batches is only a cache, so its budget of 128 MB takes it away freely. The budget for blocked sends, also 128 MB, closes the connection that has been blocked longest.
Batches are large only while half of that is free, so it takes well over a hundred stalled streams before anyone is cut off. The codec's pool now has size classes, or a heartbeat could hold on to half a megabyte.

## Measured

Three real nodes with `GOGC=25` took 10,000 reports a second. Consumers asked node 1 for all 48 shards from the oldest record, read 100 batches, and stopped. The audit was clean, and every consumer got its batches.

| consumers | node 1's peak, MB | the other nodes' | delivery p99 to a live consumer, ms |
|---|---|---|---|
| 45 | 885 | 573, 595 | 58 |
| 300 | 1,121 | 581, 576 | 192 |

The budgets cover records. Each stream still has a goroutine for each shard and its connection's buffers, which is the likely rest with 300. Closing a connection is tested only against a stand-in, as these runs logged none.
