# A wrong AppSKey

A frame's tag depends on the network key alone. With one digit of the AppSKey wrong, five of five readings were delivered as garbage, called `clean`, with a healthy `status`.
Importing the right key said only "already known", and nothing told the good readings from the bad. No check can prove the key, so the aim was to make the mistake visible and repairable, at almost no cost to a reading.

## Naming the key

| option | finding |
|---|---|
| Put the AppSKey into the session's id | Free, but a corrected key would be a new session with new counters, and frames that were sent again would be delivered twice |
| Look the key up when a reading is served | Nothing stored, but it gives the present key, and the question is which key it was |
| Store only the ciphertext, and decrypt when serving | It would save the stored payload, and correct old readings by itself. But an offset would then give different bytes at different times, and a reading would die with its session's keys. History needs the plaintext in `Apply` anyway |
| **Store three bytes with each reading** | Chosen |

The three bytes are the key's encryption of a fixed block, so they cost one more AES block under a key that is already expanded. SHA-256 would have cost a hash for each reading, or three bytes in each session's row.
The usual key check value encrypts zeros. That block is CMAC's subkey, and many ABP meters have two equal session keys, so the block is of ones.

The bytes are random, so a pack takes exactly 3 more for a reading: 1 byte a report at three reports a reading, against 64. A flag in the record says that they are there, and they go into the pack's existing column of raw bytes, so old packs read as before with no new version.
The ciphertext costs nothing, since the stored standard frame has it. The API does not repeat it as a field, which would have added 42 bytes to every reading on the wire.

## Corrections

A correction in the feed would give a counter a second record, and every consumer that follows the docs would have to learn to tell them apart. So corrections are printed, and the cluster stores nothing for them.
The cluster keeps no list of changed keys either. `meters correct` decrypts with the present key and compares payloads, which also works for readings from before there were fingerprints, for a meter that was removed and imported again, and for readings that only a consumer still has.

## Finding random payloads

`plain` meters have no history, and the fault's own case was one, so the predictor's models could not be used.

| option | finding |
|---|---|
| A sketch of each meter's last payload | On paper: 2 bytes a session and a cache miss a reading, and about ten readings to be sure among 27 million meters |
| A histogram for each byte of each type | On paper: 40 look-ups a reading. A meter with another layout would look as unlikely as a random one |
| Watch a rotating sample of meters | Almost free, but a round takes 34 hours at 27 million meters |
| **Count zero bytes, and watch only the meters that have few** | Chosen. A type whose payloads have zeros leaves nearly nobody to watch, and the rotation is only the fallback |

`BenchmarkObserve`, for one shard of a fleet of 27 million, on a busy machine: 13 ns a reading for payloads with zeros, 39 ns for orderly ones without, and 9 ns for a type that is random as a whole, of which only one meter in 64 is watched.
A shard holds at most about 0.5 MB. Every replica watches, so a failover forgets nothing, and `status` adds up the shards, since in a small fleet no single shard has enough meters of a type.

## Relays

Port 226 takes the network key. The last release decrypted it with the AppSKey, and replicas' feeds must be the same block for block, so that garbage is still stored until the upgrade is final. It is never served, which also mends the readings that were stored earlier.
Leaving relayed frames out of the feed would have kept them from the network server's forwarder. A flag alone would not have reached existing consumers, so the content also moved from `payload` to a field of its own.
PostgreSQL and Kafka keep a labelled row for each, because a restore counts their rows to learn which counters were used.
