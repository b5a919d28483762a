# A last reading of the server

The whole server was read afresh, from socket to consumer, after it had passed its fault tests. Those
tests break one disk at a time and send ordinary requests, so the bugs that were left lay in what they
do not do: the same damage everywhere, and legal requests of unusual shape.

## Two ways to lose a shard

**Repair erased the last copy.** A replica that found a corrupt feed erased itself at once, to be
fetched again. A reader that met a bad block moved on to the next replica, so the same damage on three
nodes (an operator who deletes old feed files everywhere, say) erased all three, with the shard's
meters and counters. `TestTheSameDamageToEveryFeedErasesNoShard` showed a shard with no leader for as
long as it was asked.

| option | what goes wrong |
|---|---|
| Only followers erase themselves | Both do, and then the one damaged leader is the only copy |
| Fetch only the bad segment | The best answer, but it needs a new stream between nodes. Not built |
| Erase only while the other voters are ready and one is whole, lowest id first | Chosen. It adds about 0.8 s to a rebuild |

That rule alone would deadlock when a wiped node needs a snapshot from a damaged leader. So a node
that waits for its turn gives up its leaders.

**One entry too large stopped the shard.** The log refuses an entry over 4 MB, and the leader offered
it again for the rest of its term, with everything else behind it. Enrolling a session named all the
meter's earlier ones, so one call with 800 sessions of one meter was enough
(`TestMetersThatHaveJoinedOftenDoNotStopTheirShard`). By arithmetic, so were 50,000 meters on their
fifth join in a cluster of one shard, and a burst of reports after a stall. Now the leader closes an
entry at 256 KB wherever it is, a command holds 4,096 items and 2 MB, a message 4,096 reports, an
enrolment names the last 16 sessions, and the topology stops at 3 MB.

## Frames that outrun their re-key

A meter sends its first reading right after a join, which can beat the operator's call. An intact
frame that no session verifies is now held for the usual 4 s. It could be tried again whenever a
session is put, which is prompter, but that needs an index by address and spends the risk budget during
every import. It is tried once instead, at its deadline, and only against rows added since it came. A
frame of another network therefore costs no further tag trial. Such frames get at most a quarter of
the room for held copies. A session that was removed and is added again has an old row, and is not tried.

## Calls that outlive their callers

A node that is paused while it holds a `PutMeters` may finish it after the caller has gone elsewhere,
succeeded and removed the meter. Ordering the two by a number in the session's row would close half of
this, and the row has no room. No server can close the other half, a whole call that starts late,
without a token from the client. What was built narrows both: after a pause of 0.5 s a node sends no
command for 250 ms, in which it reads the callers' cancellations, and a cancelled call sends nothing
more. The token came later: see [registry.md](registry.md#calls-that-come-late).

## Smaller findings

| finding | how it was found | change |
|---|---|---|
| A reader from the oldest offset failed if a trim came before its first read | `TestRetention`, once | It starts at the new oldest |
| A 4 MB request of empty items became 2 million structs, before the caller's role was checked | Reading | Fields are counted first |
| A station could make a decoder keep 1,024 oversized frames, or give a position that is not a number | Reading | Neither is kept |
| The names of new feed directories were not all synced | Reading | They are |
| A crash while dropping a replica left its decrypted readings on disk for good | Reading | They are deleted at the next start |
| A node could shut its door while leaders moved, or open it with one link still down | 27 refusals in one rolling restart of ten; the cause is inferred | It must miss a peer to be stranded, and opens only when no peer does better |
| One slow sync shed all of a node's leaders for 10 s | One node idling at 900,000 reports a second; the cause is inferred | It takes 2 s in a row, or 10 s on a busy node. Both changes are logged |
| In a sparse registry, badly damaged copies were called noise | The demo's counts | There, a registered address decides |

## What held

The race detector found nothing in the command tests, in `sim run` with a kill, or in fault tests with
restarts and rebuilds. Clusters of 1 and 1,024 shards, with readings of 12 and 100 bytes, passed the
audit. The use of Raft's `Ready`, of asynchronous storage writes and of joint membership was read
and needed no change. The leader reuses an entry's memory after proposing it, which is safe only
because Raft 3.7.0 clones entries, under a TODO to stop doing so: check that at each upgrade.

One apparent duplicate was the audit's. It kept 16 bits of a session's id, and 50 meters with 15
sessions each collide in about one run of twelve. The kept disks held 13,951 readings, all distinct.

## Against the sources

The reading above opened no specification. A second one did.

| opened | read against | result |
|---|---|---|
| `PROTOCOL.md`, `lora_pkt_fwd.c` and the CRC status code in Lora-net/sx1302_hal (4b42025) | `internal/semtech`, the agent | Tokens, acks, versions and fields agree. But the agent's own `PULL_ACK` hid a mistyped server; it now warns |
| The Things Stack (1d21821): UDP front end, scheduler, counter matching | `forward network-server`, meter lists | `last_f_cnt_up` is 0 both before and after counter 0, and the import **closed a new session's first reading**. Fixed. Its rate limit drops before the ack, not after. It sets a gateway's clock from each `tmst`, so a backlog unsettles its duty cycle: documented |
| ChirpStack (d77207cd): counter check, uplink event | `forward mqtt` | Port 0's **MAC commands were published as `data`**, which ChirpStack leaves empty. Fixed. It does ignore retransmissions |
| ChirpStack Gateway Bridge (4238596) | `forward network-server` | It and The Things Stack acknowledge an empty `PUSH_DATA` from any gateway, which is now the probe before a new name is registered |
| `LoRaMacCrypto.c` in Lora-net/LoRaMac-node (dcbcfb32) | `frame` | Block B0 and port 0's key agree |
| paho.golang 0.24.0 `packets` | `forward mqtt` | Its client is not used, so nothing reconnects or resends unseen. The broker's largest packet was ignored, which would have put all in flight in doubt. Fixed |
| pgx 5.13.0 `tx.go` | `forward postgres` | The three statements of `BEGIN` go as one simple query, and a commit that rolled back is an error |
| gRPC 1.85.0 transport | Windows, keepalive | The connection's window does not wait for readers, so one slow shard blocks no other |
| Raft 3.7.0, `AsyncStorageWrites` | `consensus/ready.go` | One departure: `MsgStorageAppendResp` is stepped before the sync. It holds because the leader's own `MsgAppResp` and all replies wait, and no unsynced entry leaves memory |
| renameio 2.0.2 | Credential files | `WriteFile` keeps an old file's mode, so a renewed key could be world-readable, and it syncs no directory. Fixed. The log, checkpoints and feeds sync their directories, and stop on a failed sync |

The LoRaWAN and MQTT standards' own texts were not opened, only these implementations.

Three things ran against real code, once, on loopback:

- Semtech's `lora_pkt_fwd`, with the radio calls stubbed, through two agents, a cluster and the forwarder to
  ChirpStack's Gateway Bridge, with a script as the server behind it. A rebuilt frame arrived in 0.11 s. It,
  its retransmission, a plain frame, a join and counter 65,537 each got one downlink, which the right
  gateway sent at exactly `tmst` + 5 s. 100 frames of SF5 noise at once did no harm.
- The Things Stack's decoder agreed on the MIC and payload of 20,000 random frames of all three profiles.
- ChirpStack's protobuf type read the three MQTT events strictly.

No whole network server ran. The Things Stack needs modules that could not be had, and ChirpStack is in
neither Debian nor conda-forge.

## Caveats that became fixes

| was | now |
|---|---|
| A late `PutMeters` could undo a re-key for good | [Tickets](registry.md#calls-that-come-late) |
| Two PostgreSQL tables shared the default name, and each confirmed what the other lacked | A new table is refused under a default name that is in use |
| A lone survivor could not name a second node, since that needs a commit, which needs a second node | It changes the topology outside the log. Nobody else can be changing it, and the next entry carries the change |
| One shard with no leader kept a subscription from starting | It starts on the rest after 5 s, and that shard joins later |
| `set-aside/` was silent and permanent | An alert until the operator clears it. Deleting by age was dropped: it may be the only copy, and a stepped clock would do it |
| The authority could not be replaced | Three steps. Cross-signing would take two, but existing roots allow no intermediate |
| Only nodes' certificates were watched, an expired one was logged at debug level, and one could claim to outlive its root | Every connected holder's is watched and logged, and none outlives its root |

Twenty fuzzers ran for 10 s each and found nothing. Of 109 variants of a meter list, a datagram and a
credential, none was misread without a word, except that a `freq` that is no number becomes 0, by design.
Imports run one way, and `deadcode` finds nothing in the server but one decoder that only tests call.

## Left

- After accept-loss, offsets were used again, and a consumer with its own cursors could skip new
  readings. This was mended afterwards: see [offsets-after-loss.md](offsets-after-loss.md).
- An export that holds a missed session, imported after the meter has joined again, displaces the newer session.
- The encoders accept FOpts together with port 0, and the registry a usual header with port 0.
- Sessions at one address, and one meter's listings, are searched in a line. Tens of thousands of
  either make an import slow.
- A consumer may open 4,096 streams a connection, each with a goroutine for every shard.
- Two meters registered with the same address and keys cannot be told apart.
