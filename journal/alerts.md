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

Nodes remember stations only in memory, so after all have restarted, `status` knows of none that is gone. The
Prometheus rule does, for a day.
