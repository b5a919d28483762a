# A forwarder that was cut off sent readings that were listed as in doubt

**Found** by a tester, which was a model, while it tested the fixes of the clients and forwarders on fad90bec. No release had it.

**How it showed.** `forward mqtt` lost its link to the cluster for 8 s during a backlog. About 7,700 readings were listed, and a replay beside the forwarder doubled 7,400.

**Cause.** To list [a killed forwarder's readings](replay-after-kill-sends-nothing.md) sooner, a node took 3 s without a stream for a crash. The forwarder went on sending what it had in hand.

**Fix.** That change is undone, so only a holder's own claim lists readings. The older bug is open again, but it loses and doubles nothing.

Letting a resumed holder take its readings back off the list would not do, since a replay may run during the cut. The holder would need a lease, and would have to stop using
its readings at every failover that outlasts it. Programs written for 94be405 know of no lease.

**Test.** `TestACrashedHoldersReadingsAreListedBeforeThereIsANextOne` fails if the readings of a holder that has hung up are listed within 5 s.
