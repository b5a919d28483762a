# Meters with no AppSKey

## The problem

Many operators hold only the network key. A session had to have both keys, and a made-up AppSKey delivered garbage as if it were a payload.

## Options

- **A flag and a fingerprint in the session's row.** The AppSKey is also stored for disabled devices, in the cold archive, in backups and in the log, and is compared when it changes. Each of those would have needed the flag.
- **A stand-in for the key** (chosen). Sixteen bytes with a mark of 96 bits, and the fingerprint if it is known. Everything that stores or compares a key works unchanged, and `Key.Fingerprint` gives the tag of version 2 what it needs, so the code that verifies is untouched. The main job pays one comparison for each reading.
- **The stand-in in the API too.** A node of release 0.5 would take it for a key, and deliver garbage. So the API has an empty key and a flag, which that release refuses, and the registry refuses the stand-in itself.

## Details

- The ciphertext is not put in `payload`. A consumer that does not know the flag would decode it as a reading, where an empty payload only fails.
- A reading's record has no flag left. An empty payload with a fingerprint of zeros stands for one. A real key has that fingerprint once in 16 million, and only its empty uplinks would be mislabelled.
- With no fingerprint, a frame of version 2 meets the stand-in's own fingerprint, as it would a wrong key's. All 52 bits are compared, and the frame is kept. Verifying only the MIC's 32 bits would have raised the risk of each guess a million times.
- Such a session gets no trace, and inherits none. That alone keeps history out of its repair.
- A copy may be credited to a frame by its ciphertext only if no other session at its address can have the same key stream. Without the keys that cannot be known, so any neighbour rules it out.
- `sync` refuses a device of which exactly one key has changed. With no fingerprint every join would look so, and that check is left out.
