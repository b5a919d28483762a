# Freezing the formats

**Problem.** Later releases must open version 1's data. A round trip through today's encoder and decoder
shows nothing of that, since both change together. So the test needs bytes that no later code wrote.

| need | tried or weighed | chosen |
|---|---|---|
| Checkpoints, with the log before them gone | A node writes 128 MB of log before it trims. A flag to force it would exist only for this | Make the cluster on a 32 MB disk, and repeat one command that compresses well |
| Addresses | Fixed ports collide when tests run side by side, and other loopback addresses do not exist on macOS | Swap in ports of the same length in the `topology` files, and mend their CRC. Logs and checkpoints stay untouched |
| Certificates | Issuing new ones in the test would not check the credential format, and the authority ends after 30 years | Sign all of them anew for 250 years before the freeze |
| Nodes' messages | Keeping an old binary to run beside the new one: tens of megabytes for each platform | The test stands in for a node, with bytes spelled out |
| Silent repair | A node fetches what it cannot read from its peers, so right answers prove little | The test also fails on any error or word of damage in a node's log |

The first archive, with ten readings a meter, passed every test and had no feed file at all: a block is
sealed only at 32 KB, and all the records sat in checkpoints. The generator now requires sealed blocks.

## What the tests catch

Nine changes were planted, one at a time, each in the writer and the reader alike: the shard hash, two
bytes of a session's row, two totals in a checkpoint, two operation codes, the checksums of the log, the
feeds and the spool, the numbers of nodes' requests, and the station protocol's name. The tests failed on
each. For the spool and the requests, the only sign was a wait that never ended.

## What the archives hold

Each archive is a cluster of three nodes that were killed at once. It has meters of each profile, re-keyed
and removed ones, clean and recovered readings, held copies, consumers with readings in doubt, and
revocations. Half of that is in checkpoints and sealed feed blocks, and half only in the log. Beside it are
a station's spool, a cursors file, credentials, and what the API answered before the kill.

**Its keys are test keys, and public.** Its certificates last 250 years. The test moves the cluster to free
ports by changing the addresses in the `topology` files and credentials.

From the third on, an archive also has a backup from between the halves, which the test restores, and a spool for the network server.
The small files of `sync`, Kafka and `CREDENTIAL.barred` are spelled out in the test. For printed JSON, a sample must still decode with no unknown key.

## Tombstones and snapshots

A real node archives a session only after days. A flag to hurry that would exist only for this, so the freeze first runs the three nodes inside the test, with a quick burial,
and removes 900 meters. They are then in `tombstones/` and in the backup. The tests register them again, and require their used counters to be closed.

`snapshots.zip` is what the leaders sent to a wiped node, recorded by a relay. The test plays it to another wiped node. A replica with an empty disk takes only an offer that names its
present boot, so the test changes that number and the term, and works out the checksums again. The rest is sent as it was recorded.
Only the receiver is held to old bytes. Two planted changes, to the archive's checksum and to the order of two numbers in its snapshot, each failed these tests.

## A log with a gap

`gap-cluster.zip` was written by the code of 94be405. Node 3 returned behind a relay that let no snapshot through, as node 2 was killed, so it skipped what it had missed and took the last readings.
The test wipes node 1, which leaves those readings only after the gap. It failed when the record's version was changed in the writer and the reader alike.
