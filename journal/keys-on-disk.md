# Meters' keys on disk

A search of one node's data directory found both keys of every meter that was tried, in the log. The only remedy for a stolen disk was to make the whole fleet rejoin.

## What to encrypt

| option | finding |
|---|---|
| The two keys in each session's row and each command | It needs one key for the whole cluster, since rows and entries are replicated. A row has no room for a nonce, and every format of the shard would change |
| Every file, in the file system's wrapper, with a nonce for each file | The log reuses its files, and the tables write over a tail that a checkpoint gave up, so a key stream would be used twice. The log's files are also filled with zeros, which would show it |
| The same with XTS, which needs no nonce | Go's XTS goes through an interface for each block. I did not measure it. A start reads about 5 GB of tables at 27 million meters, and the log's writes are not aligned to its blocks |
| age, which backups use | It must reach the end of a stream to finish it, and cannot read a log record from the middle. A table file's parts have no lengths |
| **AES-CTR from the standard library, with a new derived key for each log segment, checkpoint and part of a table file** | Chosen. It changes three places at the store's boundary, and nothing in the shard |

All three formats already have checksums inside, and the threat is a stolen copy, so a tag would have added bytes and no protection that the docs could promise.
Feeds hold no keys, and are most of the bytes, so they are left alone.

`BenchmarkXORAt` gives 4.5 GB/s on a busy machine. A report takes about 50 bytes of log, so that is 11 ns on each replica. Loading 5 GB of tables takes 1.1 CPU-seconds more, by calculation.

## Where the key is

It had to work by default, for a cluster that is already running, with nothing new for the operator to copy, and with credentials that are mounted read-only.

| option | finding |
|---|---|
| A key file of its own | Every existing deployment would have to be changed before it was safe |
| The credential's private key | Renewing replaces it. Three nodes that were renewed while stopped, as after an expiry, would have lost everything |
| A data key in the directory, wrapped under the credential | One damaged small file would cost the whole directory, and the data key could never change |
| **A list of keys in the credential, the first derived from the authority** | Chosen. Each encrypted stretch names its key, so there is no other state. A renewal inherits the list, a lost credential can be issued again, and `restore` knows the keys before the credentials exist |

A credential of the last release has no list, and derives a key from its private key. My first design read the keys once, at the start. That had a trap: the old program renews such a credential after the node has started, the upgrade is made final, and every node encrypts under a key that no file has any more.
So a node follows its credential, and treats a new key exactly as it treats the final upgrade.

## Moving old data

There is one mechanism for both: whatever is not under the current key is outdated. The log begins a new segment, the trimmer checkpoints every group with a whole copy of its tables, and outdated segments are deleted, not kept as spares.
A spare that was reused would have kept old records beyond the new ones' end, so the log takes no spare while it has an outdated segment. The simulation draws new keys between its faults.

A header has a checksum so that damage is never taken for a missing key. A node rebuilds what is damaged, but must stop, and erase nothing, if it only lacks the key.
