# The agents, the network server's forwarder and the encoder (commit ec14d8fc)

The tester was a model. The scripts are in `experiments/finds/testdata/edge`, and `lib/run.sh SCENARIO BINARY SOURCE` plays any scenario there.
**The network server is a mock.** It acknowledges first, and drops a frame that its meter's next has overtaken. For The Things Stack it answers only known gateways, as docs/forward.md says that server does.

## Finds

| name | does release 0.6 show it? |
|---|---|
| [`remembered-reports-crowd-out-the-spool`](../../bugs/remembered-reports-crowd-out-the-spool.md) | No |
| [`steady-loss-outgrows-servers-spool`](../../bugs/steady-loss-outgrows-servers-spool.md) | No |
| [`deleted-spool-folder-stays-gone`](../../bugs/deleted-spool-folder-stays-gone.md) | Yes |
| [`deleted-spool-file-takes-later-reports`](../../bugs/deleted-spool-file-takes-later-reports.md) | Yes |
| [`same-oids-hide-a-restore`](../../bugs/same-oids-hide-a-restore.md) | Not run |
| [`registered-gateway-stalls-forwarding`](../../bugs/registered-gateway-stalls-forwarding.md) | No |
| [`returning-station-stalls-forwarding`](../../bugs/returning-station-stalls-forwarding.md) | No |
| [`waiting-shard-stalls-all-forwarding`](../../bugs/waiting-shard-stalls-all-forwarding.md) | No |
| [`things-stack-standby-never-relieves`](../../bugs/things-stack-standby-never-relieves.md) | Not run |
| [`things-stack-replay-stops-at-stranger`](../../bugs/things-stack-replay-stops-at-stranger.md) | Not run |
| [`read-only-spool-looks-roomy`](../../bugs/read-only-spool-looks-roomy.md) | Yes |
| [`failed-disk-floods-the-log`](../../bugs/failed-disk-floods-the-log.md) | Yes |
| [`ignored-gateway-widens-a-kills-doubts`](../../bugs/ignored-gateway-widens-a-kills-doubts.md) | Not run |

## What held

- `checker`: seven runs of 120 s, with about 356,000 frames through a station agent, a shared one and two standbys (one forwarder in two runs). One run had nodes of release 0.6.
  Nodes and forwarders were killed, paused and cut off, agents were stopped, paused and cut off, shards were split, and the server went down or ignored a gateway.
  Every frame that an agent had acknowledged gave one reading. Each reading was used by the server within 11 s, or was in doubt. None that was not in doubt came again over 2 s later. A forwarder that ran throughout also sent all that was in doubt.
- The earlier tester's `chaos` (81,985 copies), and `full-disk` with a shared agent, whose losses were counted exactly.
- `firmware`: 9,228 random uplinks from the C encoder, in every profile, with 15 registered lengths, other formats, FOpts and limits on airtime. Each gave its payload and its standard frame. Each was sent again at another rate, and was taken for a repeat.
- A shared agent with 1,000 gateways and few remembered reports had saved them all 13 s after the cluster was lost.
- PostgreSQL: 26 restores by `psql` of a dump made with `--clean`, under load, left each reading once in the table and once with the owner's trigger. `VACUUM FULL`, `CLUSTER` and `REINDEX` of the cursors held nothing up, nor did a dropped trigger.
  Of 26 pairs of a certificate and a host or home, the forwarder judged 25 as `psql` does.

The checker's faults were so dense that over half of all readings fell into doubt, so it says little of how few should. It does not check delays, repaired or `plain` frames, retransmissions, downlinks, erasures or restores.
The Go client was read, and run only inside the agents and forwarders. No power cut, reboot or step of a clock was tried.

## Leads

- A first start of `forward network-server` fails if the server answers only known gateways and its name's first address is dead. `Link.tryRivals` asks the others only as the made-up gateway. That was seen once, with a control.
- For the same reason as the standby's, a forwarder that has yet to get an answer cannot tell an ignored gateway from a server that is down. That should stop it if one such gateway's readings fill every shard's window.
- `semtech.Throttle` should also fall to its floor on a path whose round trips vary by over 125 ms, or if one gateway often hears frames that the server cannot parse.
- A relieved forwarder should be unable to give its readings back while some shard waits, since its stop takes the 5 s that the standby allows.
- A shared agent remembers up to an eighth of the machine's memory, whatever its container's limit. With gigabytes of it, the saving should take far more than the 15 s of docs/resend.md.
- A restore with `--clean` can deadlock with the forwarder's `COPY`, and lose: its `DROP TRIGGER` failed in 1 of 26. That would end one that stops at errors.
- The PostgreSQL forwarder awaits no trigger that is on a partition alone. And it refuses a certificate that has its IP address as a DNS name, which `psql` takes.
