# Following joins

## Pending sessions

The Things Stack moves a join's keys from `pending_session` to `session` at the first uplink under them. A `lean` meter's
uplink reaches it only once Reweave has those keys, so asking for the present session cut the meter off for good.

| option | outcome |
|---|---|
| Put the pending session as a re-key | A meter that missed its join-accept, or whose join-request was replayed, is cut off 24 hours later. Its real session is then `superseded`, so no import mends it |
| Pending, but ended by any new current session | The first design. A nightly CSV has no pending column, and one missed session in it ends the pending one, which can then never be promoted |
| Pending, ended only by a later pending one or its own promotion | Chosen. The cost is one idle row for a meter whose pending session the server has dropped, until it next joins |

A directory row has no spare bit. The struck bit could mean "pending" after a live row, but not for a meter whose only
session is pending, which is every new one. A divider row costs 16 bytes only while a session is pending. The session's own
row is unchanged, so checking a frame knows nothing of this.

Promotion on the first delivered reading was not built: it would need a message between shards from the data path, and
only ends the old session sooner.

## Events and rounds

Neither server's events are reliable. ChirpStack publishes at QoS 0 by default. The Things Stack's stream has a queue of 8
unless the request asks for a tail. So events only say whom to ask about, and rounds are what make it right.

Neither API lists sessions in bulk, so a round is one or two calls a device. A table of fingerprints would save
only the put, which is the cheap part, and would cost memory by the meter. With none, 27M meters went round in 37 MiB.

A round's answer can be older than a join's, and of two unseen sessions the last put wins. One loop for both would be simplest,
but a rate-limited round would hold joins up. The round instead asks without the lock, and drops what joins have put meanwhile.

The server's counter closes everything below it for a new meter, including first frames that the cluster has kept. Putting 0
instead would make the next frame a jump, which waits for a second. A session under 128 frames old is put twice in one call,
from 0 and then from the counter, which gives both. A meter that is older when first seen starts at the server's counter.

## Two traps

The state file's default name was fixed, and the file holds the name at the broker. Two syncs started in one directory would have cut each other off there,
so the name now depends on the server and applications. And `--ca` with an `http://` URL was ignored, which looked secure and was not. It is refused. The mocks now speak only TLS.

## Left out

- Removing meters that the server no longer lists. Paging by offset can skip a device, and ChirpStack answers alike for a deleted device and a wrong key.
- Overruling the registry when it has a later session than the server. That would fight a second writer; it is logged.
- Reading ChirpStack's database, which would be far quicker for 27M, but is no public interface.
- ChirpStack's REST API is a separate proxy that many sites do not run, so this speaks gRPC, with messages of its own.

## Speed

The mocks follow ChirpStack at commit d77207c and The Things Stack 3.32.1.

| `go test -tags integration ./internal/ops/metersync -run none -bench` | meters | a second | memory |
|---|---|---|---|
| `Load/chirpstack`: a mock and three nodes | 1M | 15,100 | 57 MiB |
| `Load/things-stack` | 200,000 | 4,200 | 50 MiB |
| `Round`: no server and no cluster | 27M | 385,000 | 37 MiB |

Each is one run, with `-benchtime` at the count of meters, on a 32-core AMD EPYC virtual machine at a load of about 30.
A real server will be the limit: both page by offset, which slows down in a large application.
