# Posting readings, and keeping their evidence

## What an HTTP answer proves

A reading may reach its target at most once, so a batch is sent again only if the receiver surely lacks it.

| question | choice | what lost |
|---|---|---|
| Which statuses refuse? | 4xx, redirects that keep the method or are permanent, and 503 with `Retry-After` | Every 503. Envoy gives one when the server behind it hangs up, which may be after its commit. Frameworks answer a stored POST with 302 or 303 |
| Which errors leave no doubt? | Those before the transport has read the whole body, since a part cannot pass the signature's check | `httptrace`. Its `GotConn` calls too much doubtful, and `WroteRequest` may come after the error |
| A receiver that is down behind a proxy gives 502 for ever | An empty batch first, and then a single reading | Full batches, which put 12,000 readings in doubt at each attempt |
| Order | One request in flight for each first shard | Lanes by meter. A failure then leaves unsent readings amid sent ones, and a subscription can give back only a shard's last |
| A killed forwarder, with a receiver that discards repeats | The shard's doubts are replayed before its new readings | A second kind of forwarder that confirms cursors. It would repeat the standbys and the checks for erasure |

One run of `BenchmarkHTTP` on 8 shared cores, with a receiver that decodes each event and waits 20 ms: 29,837 live readings a second for 0.78 cores, a worst lag of 118 ms, and a backlog cleared at 60,500 a second.

## Evidence

It is one JSON column of the readings' own table, so it commits, partitions, expires and is erased with its reading. A second table would need all of that again.
Protobuf would take about 450 bytes, by arithmetic, where JSON takes 1,080. But only a few readings in a hundred have evidence, and an auditor can read JSON without our programs.
A backlog of only recovered readings was stored at 47,000 a second, against 119,000 clean ones, in one run each.

A reading does not record its frame's version or form. Adding them would change the feed for a check that can simply try all twelve.
