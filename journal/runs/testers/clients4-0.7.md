# The forwarders, credentials that expire, and logins to the targets

The tester was a model. The scripts are in `experiments/finds/testdata/clients4`, and the scenarios for a network server in `edge/lib`. That server is a mock. PostgreSQL and Mosquitto are real.
Credentials were signed again with ends that were seconds away, since `credential issue` gives at least a day.

## Finds

Each showed in at least two runs, and its control passed.

| name | does release 0.6 show it? |
|---|---|
| [`full-list-of-doubts-stops-forwarding`](../../bugs/full-list-of-doubts-stops-forwarding.md) | Not run |
| [`verify-ca-trusts-any-public-certificate`](../../bugs/verify-ca-trusts-any-public-certificate.md) | Yes |
| [`stop-for-a-queue-stalls-all-forwarding`](../../bugs/stop-for-a-queue-stalls-all-forwarding.md) | No |
| [`interrupted-tail-claims-success`](../../bugs/interrupted-tail-claims-success.md) | Yes |
| [`pgpass-ignores-later-hosts`](../../bugs/pgpass-ignores-later-hosts.md) | Yes |
| [`expiry-ends-a-forwarder`](../../bugs/expiry-ends-a-forwarder.md) | Yes, for PostgreSQL |
| [`queued-readings-go-uncounted`](../../bugs/queued-readings-go-uncounted.md) | No |

## What held

- `uneven-checker`: three runs with 86,000 frames, two standbys, and a gateway that was over its pace half of the time. Nodes were killed, paused and cut off, shards were split, forwarders were stopped, paused and cut off from either side, and the server went down or ignored a gateway.
  Every reading was used by the server in time, or was in doubt. Five came twice, around a pause of the forwarder. In the run with only stops and faults of nodes, none was left unsent.
- `checker`: forwarders with standbys to PostgreSQL, MQTT, HTTP and a network server, two kinds of `tail`, and Go stations, once in each of four modes. Credentials were renewed in time, the clients' or the nodes' were renewed 20 s late, or the consumer's was renewed and the old one revoked 25 times. No process exited, and of 57,000 readings no target missed one or got one twice.
- `agents-outlast-their-credentials`: station agents and a shared one outlasted an expiry, a restart in it, an added gateway and a revoked one. Each of 12,474 frames that an agent had acknowledged gave one reading, at the right time.
- `broker-logins`: Mosquitto with TLS, a client certificate and a password. Its certificate was renewed, only the standby had a new password, and the client's certificate expired and was renewed. All 30,000 readings came once.
- Of 23 logins to PostgreSQL, the forwarder judged 14 as `psql` 15 does. The finds name the others, but for `sslrootcert=system`, which that `psql` does not know.
- An import of 44,990 meters with new keys left out just the four whose formats share a flag, with their keys and external ids unchanged. It also named them beside twins, with `--handover`, and for a removed meter. Release 0.6's command exited with 1.

`sync`, Kafka and the HTTP receiver's TLS were not run, and `sync` was only read in part. The checkers used only clean `full` frames, and no erasure, restore or kill of a forwarder.

## Leads

- With one shard at 9,000 readings a second, 2,258 spans in doubt and an ignored gateway, the forwarder fell behind on busy cores. It came back to within 10 to 15 s, and stayed there for ten minutes, so nearly all its readings were late. That was seen once, and may only be a lack of processors.
- From 2,048 spans on, a settlement that parts a span is refused. By reading, that ends a replay with `--settle-late` at the first span that has an ignored gateway's reading in its middle.
- By reading, `hurry` can set aside a meter's second live reading without counting it as queued, and a stop then leaves it unsent. One try did not show that.
- A consumer's open connection seems to outlast the node's own expired certificate, since only the node times the other side's.
- By reading, the forwarder refuses a broker's certificate that names its host only in the Common Name.
- Of the earlier testers' leads, those on the agents' throttle, a shared agent in a container, partitions, `pg_restore` and Kafka were not tried.
