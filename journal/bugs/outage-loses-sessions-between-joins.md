# `sync` stopped asking for keys while the cluster was down

**Shown** on real processes, with a stand-in for The Things Stack, by a tester, which was a model. Twenty meters joined three times each while two nodes were down. `sync` never asked for 19 of the 60 sessions, and 57 of 200 readings never came.

**Cause.** Asking waited for storing. A device had one answer at a time until that was stored, and the queue of answers held 500. A server forgets a session at the next join.
The same mistake was in the round: it dropped its answer about a device if a join was stored while it waited for the rest of its page. That answer could be the last sight of a missed session.

**Fix.** All answers, of joins and of rounds, go through one `backlog` in the order in which they came, and one goroutine stores them. No lock is held during a call.
Two answers about one device never share a call, since the cluster compares a pair of keys only with those that it has stored.

**Also considered.** Keeping the backlog in a file would outlast a restart of `sync` during the outage. It would also put session keys on a disk that has no storage key, and beyond the reach of an erasure, so it was left out. `sync` logs how many joins it leaves when it stops.
If two questions about one device overlap, nothing shows which answer is older, so the second is still dropped and asked for again. That loses a session only if the device joins during the one request that first saw it.

**Cost.** The backlog takes memory during an outage, for up to 500,000 answers. New joins wait behind it while it drains.

**Tests.** `TestEverySessionOfAnOutageIsStoredInItsOrder` and `TestAJoinDoesNotDisplaceWhatARoundHasJustSeen`.
