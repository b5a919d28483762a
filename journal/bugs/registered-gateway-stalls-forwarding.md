# Once a network server answers a gateway that it had ignored, all other readings stand still

**Found** by a tester, which was a model, on ec14d8fc. Release 0.6 passes the script.

**How it shows.** The server ignores one gateway for 80 s, as if it were not yet registered. That gateway hears 30 readings a second. Once the server answers it, the live readings of every other gateway stand still for 25 s, and about 530 of them stay in doubt.
The pause is a second for each 100 readings that had been set aside, so by the code it can last 22 minutes. If the server goes on ignoring the gateway, the slowest reading takes 0.2 s.

**Promise.** docs/forward.md, "Readings in doubt": an ignored gateway puts in doubt only the readings that it alone heard.

**Cause.** An ignored gateway's readings are set aside, but stay in its live queue. Once it is answered, its new readings join that queue and are not set aside. `Subscriber.drain` reads no shard until they have gone, at the gateway's pace.
[`returning-station-stalls-forwarding`](returning-station-stalls-forwarding.md) ends in the same wait.

**Right behaviour.** Such readings become backlog, and a reading that must wait long for its gateway's pace is set aside.

**Script.** `experiments/finds/testdata/edge/registered-gateway-stalls-forwarding`.
