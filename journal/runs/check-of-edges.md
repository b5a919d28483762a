# A check of the forwarders, `tail`, `sync` and the agent's relay

The tester was a model that wrote none of the code. It used real nodes and Mosquitto 2.0.11, franz-go's broker, and mocks of the network servers.

## Finds

| find | state |
|---|---|
| [A compacted topic hid a loss](../bugs/compaction-hides-a-loss.md) | Fixed. |
| [An MQTT run ended before the count of drops](../bugs/drop-before-the-count.md) | Fixed for a stop and a replay, and listed for a kill. |
| [`tail` repeated lines of an emptied file](../bugs/emptied-file-repeats-lines.md) | Fixed. |
| [A first start failed in a new cluster](../bugs/first-start-needs-a-gateway.md) | Fixed. |
| [A slow device held up joins](../bugs/slow-device-holds-up-joins.md) | Fixed. |
| [A released reading waited for ever](../bugs/released-reading-waits-for-ever.md) | Fixed. |
| [A fresh reading overtook a check](../bugs/fresh-reading-overtakes-a-check.md) | Fixed. |
| [Too few connections escape the fence](../bugs/few-connections-escape-fence.md) | Listed. |
| [A copy with a damaged address is not found](../bugs/ignored-gateway-strands-readings.md) | Listed. |

## What found nothing

- Readings were withheld across a stall of all nodes, a node's crash, a split and an erasure. The server's link then lost 30% each way, and took 0.7 s. All 116 arrived, and none of the erased meter's.
- The link to the cluster was cut to between 60 and 400 kbit/s while the server was down. All 3,000 readings arrived afterwards, in five runs.
- A share with no shards is refused.
- PostgreSQL's handling of an owner's settings, the loading job and the agent's relay were read, and no new fault was aimed at them.

## The changed tests

| test | verdict |
|---|---|
| A subscriber that stalls (L13), and its script | As strict. Nothing may be published or confirmed, under four settings. |
| `tail` after SIGKILL (U15) | As strict. A pipe cannot be read back, so a refusal is all that can be asked. A second test demands each line once in a file. |
| A crashed holder | As strict as can be known. The replay must fail, and all ten readings must be listed later. |
| Too few replicas, and the three deleted tests that counted brokers | Stricter. The code that counted is gone, and no fallback is allowed. |
| Both loading jobs | Stricter. They run the manual's text. The promise about `inserted_at` was withdrawn as planned, with an upgrade step. |
| Fencing | As strict. The same staging shows the late message when the fence has a gap. |
| Kafka's decoy | As strict. It failed 3 times of 3 with the guard taken out. |
| `tail`'s reserve, deleted | Its successor leaves out the last save. A run to a pipe whose cursors' disk is full now leaves a refusal, where it used to save its place. |
| `--lossy-broker` and `--replicas 1` | Each use is against a mock with no subscriptions, a single broker, a limit that the test is about, or two forwarders that end each other's connections. No assertion changed. |
| `TestConnectNeedsAnAnswer` | A deaf server is still refused. Its successor demanded the failure against The Things Stack, which is mended. |
| Three tests of trying addresses | The mechanism is gone. Their successors cover a silent, a slow and a new address. |
| Two of stranded readings | The backlog's is stricter, on real nodes. The other lost its bound on verdicts read, with the halving that it measured. |
| The erasure test's mock | Stricter. It gives the real error, also beside erased readings. |
| The script `paging-skips-devices` | It had become milder, since ChirpStack's mock was no longer read in pages. The mock now heeds the direction, and the script demands a second page. With the step back taken out of `sync`, it misses five meters at each server. |
