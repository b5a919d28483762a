# Sessions go cold, and no timer ends them

## The problem

Five known bugs had one cause: the cluster guessed which session a meter used, and a wrong guess destroyed keys. Each had a test that failed as expected.
A timer ended replaced sessions, so a late backlog and a silent meter behind a stale list were lost. Since ending was final, the registry dared not replace a stray or admit a pending session, and a disabled device's keys stayed in memory and became valid again.

## The choice

An ended session's keys go to an archive by address, with a time at which it lapsed. It thaws for frames heard before that time. Later frames wait for a put.

| question | chosen | what lost, and why |
|---|---|---|
| Records | The tombstones' archive got a second format, with named values of any length. A cold session takes 146 bytes, as measured in a test. | Chunks of a fixed size would have taken 250 to 320 bytes, by calculation. |
| Encryption | Each batch has a secret in the shard's head, which is already encrypted wherever it goes. | Files under the node's storage key would need rewriting at each rotation, and decrypting for snapshots and mending. One secret for the shard would let an old disk and key open sessions that went cold later. |
| The secret | A hash of the batch and of the secret before. | The leader's random number would be one more thing in the log, and the batch's own keys are as hard to guess. |
| Reading it | The leader recalls records into replicated memory, in commands of their own, so every rule looks only there. | Putting them in the command, as for tombstones, can pass the limit of 2 MB. |
| Removal | Every shard is asked, and finds the meter by a pointer in its own archive. | Listings in the home would take 20 bytes of memory a session for good, and a lost home would leave keys that no removal finds. A mark for each removed EUI in every shard would grow with removals times shards. The price is that a removal needs every shard. |
| Frames heard after the lapse | A free trial names the meter, and two matches thaw the session. | Thawing for any unverified frame would bring a fleet's whole past into memory when it rejoins with late keys, since addresses are used again. A cap on such thaws would be filled by strangers. |

The free trials deliver nothing. A frame is delivered only after a put has named the session and a paid trial has held, and two chance matches are rarer than what an unpaid far search already accepts.

## Stale lists

Treating a tombstoned session as unknown would have mended two of the bugs in a line, but then a stale list brings back keys that were removed for a leak. So a removed session displaces nothing.
The release before allowed it for three days, while the session still had a row and no tombstone. That is closed too.

A pending session that its meter's return left out is a removed session which must displace a live one. The removal therefore notes beside which session it was pending, and it may replace only that one.
Noting the session that it followed, pending or not, was the first idea. It fails for the documented way back to an old session, which is to remove the meter first.

Two tests made the same calls and wanted opposite results: a list names a replaced session, and a fortnight passes. Only the readings differed.
So a named session outlasts its graces only if its rival has had no reading, or only earlier ones.

## A disabled device that returns

Delivering only what was heard before the disabling would have undone [an earlier fix](bugs/rekeyed-while-disabled.md): the frames of the time between are promised, and nobody else still has their keys.
So the old session lapses at the return. Someone with leaked keys can still forge frames of the 72 hours before it, and the manual says to remove such a meter.

## What went wrong on the way

- The head left out the cold section when it had no records, and with it the address ranges that decide what is due. The test of agreeing replicas found that after a split.
- The lapse was first the time of the entry that ended the session. In a quiet shard that is the frame's own arrival, so any frame was in time.
- A thaw turned the shard's clock into a time of day, and stored that when the session went cold again. One leader with a wrong clock would have moved the lapse for good.
- Counters were first saved at every end, which would have hidden the planted bugs in tombstones, and took room for nothing.
- A child of a split links its parent's files, which hold its sibling's keys. No removal would reach those, so each child rewrites its archive once.

## Frames that wait for an operator

The frames of suspended sessions and of twins expired after 72 hours. The leader now renews them daily, while kept frames use under an eighth of their room.
It renews all at the address, since after 128 frames a cheap trial no longer finds the counter. Twins that have both been replaced are left to expire, because the manual's cure for two meters on the air relies on it.

## Not measured

Nothing here was run with a large fleet. The times of a purge, of a removal's search in every shard, and of the migration of many disabled devices are unknown.
