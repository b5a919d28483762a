# Consumers and subscriptions

A named subscription must never send a reading twice, and must lose none in silence. The cluster
commits its position before sending, so what was in flight at a failure is in doubt.

## One stream for each shard

The API lets one stream carry many shards, and the first plan was one stream for each node. But a
stream fails as a whole and does not say which shard failed. One leaderless shard would keep
breaking its neighbours' stream, and each break puts all their unconfirmed readings in doubt.
Getting round that needs code to split and merge streams. A stream for each shard, on one connection
for each node, needs none. The shared form was not built, since this one is fast enough: see the
figures in [station-client.md](station-client.md#the-go-client-measured).

## A paused node

gRPC's keepalive cannot be set under 10 s. A timer on each receive would mistake a slow link for a
dead node, and could not cover long calls. Hedging single calls would repeat changes whenever a
call was merely slow. So each connection watches for bytes, asks a cheap question after 300 ms of
quiet, and closes after 900 ms. A node that failed is tried last until a background call reaches it.

## A node's failure leaves no doubt

If the holder is alive, it knows exactly what it received. On resuming it fetches the gap as a
replay, and settles it once handled. Two bugs were found on the way:

- The span was first noted when the new stream's first batch came. A holder that stopped between
  its request and that batch left handled readings in doubt. A test with broken streams failed 4
  times in 8.
- A request that wakes up late at a paused node can put in doubt readings that were handled but not
  yet confirmed. A list of exact spans missed those, so the client now settles all that it has
  handled since it took the shard.

## Which holder wins

At first the last take to be committed won. A fault test showed the flaw: holder 1's take waits at
a paused node, holder 1 dies, holder 2 starts, the node wakes, and the dead holder fences the live one.

| option | trouble |
|---|---|
| Compare and swap on the holder just read | Two holders that start together can each win some shards, and then both are fenced |
| Read the highest generation, and add one | Holder 1's take landed nowhere, so holder 2 picks the same generation |
| The holder's wall clock | Clocks are stepped |
| A ticket drawn through the log | Needs a call before subscribing |

The ticket won, and `Register` draws it, in every shard, returning the highest. That also mended a
gap in retention: a holder of half the shards used to be registered in only that half. The price is
that a subscription cannot start while any shard is down, though a running one goes on.

## A claim applied twice

Commands may be applied again. If stream 1's claim is applied again after stream 2 has sent some
readings, stream 1 is the holder once more, and would send from where it had been. An advance now
names the offset at which its stream began. With that check taken out, the property test in
`internal/shard` found a reading sent twice after 241 cases.

## A planned stop

At first a holder that stopped in good order left in doubt what was on the wire, and retention then
waited for an operator after each restart. Now it resumes once more with `stopping` set, which
advances nothing, and fetches the gap as it would after a node's failure.
