# Once a network server answers a gateway that it had ignored, all other readings stand still

**Found** by a tester, which was a model, on ec14d8fc. Release 0.6 passes the script.

**How it showed.** The server ignores one gateway for 80 s, as if it were not yet registered. That gateway hears 30 readings a second. Once the server answers it, the live readings of every other gateway stand still for 25 s, and about 530 of them stay in doubt.
The pause is a second for each 100 readings that had been set aside, so by the code it can last 22 minutes. If the server goes on ignoring the gateway, the slowest reading takes 0.2 s.

**Promise.** docs/forward.md, "Readings in doubt": an ignored gateway puts in doubt only the readings that it alone heard.

**Cause.** An ignored gateway's readings are set aside, but stay in its live queue. Once it is answered, its new readings join that queue and are not set aside. `Subscriber.drain` reads no shard until they have gone, at the gateway's pace.
[`returning-station-stalls-forwarding`](returning-station-stalls-forwarding.md) ends in the same wait.

**Fix.** That of the same bug: the round's end sets aside whatever has waited 200 ms.

**Also considered.** If the ignored readings became backlog, their meters' live ones would overtake them, and the server would drop them. So they keep their places.

**Cost.** That gateway's own live readings wait behind them, and may be late.

**Test.** `TestAGatewaysLongQueueHoldsUpNoShardThatIsCaughtUp`.

**Script.** `experiments/finds/testdata/edge/registered-gateway-stalls-forwarding`.
