# A standby replaced a healthy forwarder as their network server came back

**Found** by a tester, which was a model, on db888d70.

**How it showed.** An outage of 7.5 s at 1,000 readings a second cost the server about 7,690 readings, but only if a standby ran.

**Cause.** The standby took over as soon as its own look succeeded, when the other's complaint was up to 2.4 s old. Its claim then listed all that the other had in hand. The same held for every kind of target.

**Fix.** A standby must [win a trial, and then relieves the other](../standbys.md#a-trial-before-a-takeover), which gives back what it holds.

**Cost.** A takeover from a forwarder that alone has lost its target takes one more failed look. To keep that near 10 s, a look at a network server now lasts 3 s, and not 5 s.
A standby of 0.7 does not displace a live forwarder of 0.6 that cannot reach its target, since that one answers no challenge.

**Tests.** `TestNoOutageThatAllShareBringsATakeover` tries every quarter of a second from 1 to 20 s, on a fake clock, for five ways in which a look can fail.
`TestAnOutageOfTheTargetCostsNothingBesideAStandby` has real processes and all five kinds of target. It tries 7 s. One run with `-every-outage` tried each second from 1 to 20, with no takeover and nothing in doubt.
