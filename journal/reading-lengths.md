# Several reading lengths in one cluster

A cluster had one reading length for life, and called a clean frame of another length noise. Water and gas meters
differ, and so do a meter's hourly reading and its daily log.

## Who knows the lengths

The plan was to replace the one format with a set of them, in every package. That fails in the shards. A replica
must read a logged report as the leader did, while the set changes by way of another Raft group. And a frame of a length that
is not registered yet has to reach its meter's shard, to be called `wrong_length` or to wait for its session.

Two facts avoid the set. **An intact frame names its own layout:** at any size there are only two codes to try, and a
frame passes the wrong one once in 2^28 at most. And **the answer can be stored with the report,** in spare bits of its
header. So only the intake needs the list of lengths, and only for damaged frames. Shards, the search and the feeds read the
stamp. A report of the cluster's own length has none, and is stored as before.

Stations get the list in their receipts. Learning it from the intact frames that they hear would need no protocol, but a
station that hears a meter badly is the last to learn. Nodes work out the marks again for any stamped report, so an
agent that is behind costs nothing.

## Lengths nine apart

A damaged frame of 64 bytes may be `strong` for 40 or `lean` for 49.

| option | result |
|---|---|
| Refuse such lengths | Users do not choose their meters' payloads |
| Search both ways | Twice the work and tag trials for every such frame. Not built |
| `strong`'s chunk checks | A `lean` frame fails 5 or more of the 8 in 98.9% of cases, and a burst in a `strong` one fewer. Scattered errors defeat it |
| **Those checks, overruled by the meter at the address, and by sibling copies** | Below |

Transmissions recovered in a storm, on three local nodes, with 200,000 meters, random readings and one seed:

| meters | damage | with no clean copy | alone at their size | with both lengths in use |
|---|---|---|---|---|
| `lean`, 49 | `bytes` | 4,780 | 3,146 | 3,140 |
| `strong`, 40 | `bytes` | 4,780 | 4,279 | 4,279 |
| `strong`, 40 | `lost-tail` | 4,811 | 3,960 | 3,959 |
| `strong`, 40 | `scattered` | 4,868 | 4,459 | 4,390 |

The last row loses 1.4 points, presumably frames whose address was hit as well as five chunks. Searching both ways, only
where the address names no meter, should win them back. A dense fleet with both kinds of meter was not measured.

## A meter's other formats

A frame shows its format only by its size, so a meter's formats must differ in length. Two of one length could be told apart
by trying each header's tag, but every candidate would then cost that meter two trials.

## Tables

The solver's tables take 15 to 600 ms to build, and 2 to 116 MB, for each code at each length. They are built at the first
damaged frame, by a search worker. A shard's leader does not wait for them: until they are there, it takes no frame for
noise. Their memory is why a cluster has at most 32 lengths.
