# Kafka: mending the loss of part of a transaction

**The problem.** Kafka does not sync its writes, and each partition has its own log. A power cut or a restored disk can take a transaction from some partitions and leave it in others.
The forwarder noticed only a loss of its cursors, and only while it ran.

This was reproduced on franz-go's broker, by putting back the folders of some of three partitions: two of readings, and the one of cursors. Each of the seven sets was followed by a second loss at random.
Going by the last position alone, all seven runs ended wrong. Up to 32 of 60 readings were missing, and some were there three times.

| option | result |
|---|---|
| Refuse topics that allow unclean elections, and assume the rest. | That check is in, but it does nothing for a power cut. |
| Store each partition's end with the cursors, and stop if one has gone back. | A log that was cut grows again, by the very transaction that meets the loss. And the operator has no way to mend the topic. |
| Store a checksum of each partition's last reading too, go back to a position that the topic bears out, and leave out the readings that it has beyond that. | Chosen. All seven runs end with each reading once. |

Compaction deletes earlier positions within minutes, so each minute's first is also written under one of 60 other keys. The forwarder can thus go back for an hour of traffic. Beyond that it waits, and says how to accept the gap.
While readings lie beyond the cursors, each position says where they begin, so a restart in the middle repeats none.

**Cost.** The position needs the readings' offsets, so each transaction takes one more round trip. A position grows by about 40 bytes a partition, and a start reads one batch of each.
Mending holds 8 bytes for each surviving reading.

**What it cannot see.** In a compacted topic a missing record may have been compacted, so there a cut that has grown back only by aborted writes goes unnoticed. No real Kafka was run.

## The owner's settings

Every connection reads both topics' settings, and waits while one of them would lose readings: too few replicas or replicas in sync, unclean elections, cursors that expire, or readings that are compacted at once.
It also fits its batches to `max.message.bytes`.
