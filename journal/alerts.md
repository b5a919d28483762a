# Alerts on the traffic

With 20% of reports from unknown meters and half the gateways gone, `status` said "healthy" and no example
alert fired. Every check was about the nodes.

| question | options | chosen |
|---|---|---|
| Where does "lately" come from? | `status` could ask twice, but then takes seconds and sees only those. Replicated windows would change a stored format | Each replica samples its shard's totals every 30 s, for ten minutes. `status` takes each shard from the replica that has watched longest, so one restart blinds nothing |
| When is a forwarder dead? | Lag alone fires on a busy one and never on a small fleet. The oldest needed offset stands still for a live one with a reading in doubt | Readings wait, and its confirmed offset has not moved for a minute |
| When is a station gone? | Silence alone is normal where meters send four times an hour | No node has a connection, and its last report is 30 s to a day old |
| Do these change the exit code? | If not, scripts never see them. If so, the manual's upgrade loop waits on a dead forwarder | They do, and the loop has `--nodes-only` |
| How does a forwarder know its health? | A hook in each target misses UDP, which never fails | One monitor asks the cluster what waits, and compares that with the count forwarded |

The shares, a tenth and a fifth, are judgement: a normal day loses 4% of `plain` readings. They are not settings.

## One list of problems

The rules above repeated the thresholds of `status` in PromQL, and the two lists had drifted: with every agent connected and silent, `status` was degraded after 30 s and no rule fired for an hour.
Each new problem had to be written twice, and nothing checked that it was.

| option | why not, or why |
|---|---|
| Add the missing rules, and a test that compares the lists | Still two lists, and PromQL cannot see which station is revoked or behind |
| An exporter beside Prometheus that runs `status` | One more process, with an admin credential, whose own death needs a rule |
| Only one node judges | Needs an election just when the cluster has no leader |
| Every node runs `health.Assess` every 10 s, and exports the result | Chosen. Two rules replace eleven, and the hourly reminders in two packages became one log line |

A node that is cut off calls the cluster unavailable. That raises a critical alert for what `status` calls degraded, as the old rule on leaderless replicas did.

## Remembering stations

Nodes knew stations only in memory, so a rolling restart made a dead network healthy.

| option | why not, or why |
|---|---|
| The shards' accounts, which have each station's last reading | They lack a station that only ever brings second copies, and every look would scan all shards |
| A list in the metadata group | A write for each station every few seconds, in a format that the last release would have to apply |
| A file on each node, `roster`, merged with the others' by the latest time | Chosen. The last release ignores the file, and a wiped node has it back after one look |

With every node listing every station, a status of 12 nodes and 18,000 stations would have 216,000 rows. So a node leaves out those that another node has a connection to.
The same file keeps who has connected with which step of a rotation; see [credentials.md](credentials.md#who-is-behind-in-a-rotation).
