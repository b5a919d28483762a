# Where to send a crew

## The problem

With two of 60 gateways dead and a third damaging 60% of its frames, `status` said healthy. Its only rule for gateways needed a fifth of them to be gone. A pilot had the opposite trouble: nine tenths of what it hears are strangers, so one alarm was always on, and hid the rest.

## Judging a gateway

| the option | why not, or why |
|---|---|
| Leave it to Prometheus, with counters for each gateway | `status` would still say healthy, and every node that a gateway has ever used would keep its series. |
| Count it in the shards' accounts | Those are replicated and count readings. They are being made cheaper, and a damaged copy of no reading is not in them. |
| Let each caller take two statuses, as the dashboard does | `status` has only one, and a quiet gateway needs an hour. |
| **Keep a faded count in the roster** | The roster already looks at each gateway's counters once a second, outside the data path, and is stored and shared between nodes. |

The count changes only with a report. So a gateway that has gone deaf keeps the rate that it had, which says how many reports it owes, and that outlasts a restart of every node. Its first design faded with time, and would have cleared a deaf gateway's alarm after an hour and a half.

Each gateway is compared with the median one. Stock gateways pass noise as damaged frames, and a storm raises every share, so no fixed share would do. A regional storm still looks like many faults. Comparing neighbours by position would tell them apart, but not every gateway has a position, so a tenth of all gateways counts as weather. A storm over fewer raises their alarms while it lasts.

`/metrics` gains a series only for a faulty gateway. The counters of all are on a page of their own, and only at the node that has heard the gateway in the last hour.

## Acknowledgements

They are in the topology, since every node must judge alike and a restore should keep them. The metadata group knows no kinds. Whoever judges holds each setting to its kind's limits, so a program that stores "for good" for lost readings through the API silences nothing.

## The work list

A shard knows a meter's last gateway only if the meter has an interval, and one reading is thin evidence. So the list reads the histories of the meters that it shows. It keeps the worst of each cause, because a dead gateway has thousands of silent meters, and none of them needs a visit.

The causes are rules of thumb. They have been checked against planted faults, and against no crew's findings.
