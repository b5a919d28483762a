# Where the dashboard runs

## The problem

The dashboard shows decrypted readings, so it must be behind the admin credential. That credential is
a client certificate in a PEM file, signed by the cluster's own authority. A browser can use neither.

## Options

These were weighed, not measured; only the last was built.

| option | why not |
|---|---|
| Each node serves the page over mutual TLS | The operator must import a PKCS#12 file, and make the browser trust a private authority. |
| Each node serves plain HTTP; a token signed with the admin key is swapped for a cookie | The first plan. Off loopback, the token, the cookie and the readings cross the network in the clear. It also needs a second check of authority, role and revocation on every node. |
| The same over TLS with the node's certificate | A browser warning on every node, which teaches people to click through. |
| A viewer on the operator's machine that calls the Admin API | Chosen. |

All three node-side options also lose the page with the node, and the demo kills one on purpose.
The viewer adds no code to nodes, and revocation is the check that every call already has. Its cost
is that a wall screen needs a process and a credential, and that history starts when it does.

## The token

Loopback is not private: other users of the machine can connect, and so can any web page by DNS
rebinding. So the data needs a token. A cookie was the obvious carrier, but cookies are not kept
apart by port, so every other local server would be sent it. The token travels in the link's
fragment, moves to `sessionStorage`, and goes in a header. With no ambient credential there is no
cross-site request to defend against.

A one-use link was considered and dropped: the demo's link must work in a second tab.

## The map

The first idea was a fixed scale, from 12% damage (a normal day) to 60% (a storm). But a station
cannot tell noise from damage, and with a quarter of receptions being noise a normal day is 34%.
A scale relative to the median alone would hide a storm over the whole network. So the scale starts
above the lower quartile, and that start is capped at 40%.

Marks are a poor count of damage for `lean`, whose chunk checks have one bit each. The map counts
frames that fail any check.

The hardest case tried on a real cluster was 1,800 stations with only 3 reports a second each, and a
quarter of them noise. With 200 stations under a storm the map called 195 heavily damaged, of which
about 10 were strays elsewhere, and the storm was plain at a glance.

## The packet view

A reading that never came was first shown as one packet with all the damaged copies at the meter's
address. On a real run that was six copies of four transmissions, under one counter and one time: a
damaged frame does not show its counter. They are now grouped by likeness, and given no counter.

## Airtime saved

A node delivers a rebuilt reading at once, and cannot know that a slower station holds a clean copy.
The dashboard counts each such reading as a retry saved. In the demo it showed 12.7% during the storm,
where the simulator, which knows the truth, gave 7% for the whole run. So the figure is labelled
"at most". Taking back a recovery when its clean copy comes would need a mark for each counter in
replicated state, and was not built.

## Cost

Each running dashboard asks for one detailed status a second, however many pages are open.
At 18,000 stations it spends about 50 ms of a core on each, and sends the page 2.1 MB
(`go test ./internal/ops/dashboard -bench Poll`, on a shared x86-64 machine).
