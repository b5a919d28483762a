# After a long outage, the Kafka forwarder asked for ever for a longer transaction than the brokers allowed

**Found** by a model, as a tester.

**How it showed.** The brokers allowed 60 s, and one was out of reach for 100 s. Each later attempt failed with `INVALID_TRANSACTION_TIMEOUT`.

**Cause.** The forwarder's patience doubles at each timeout, and `Open` gave it as the transaction's timeout. Only a quick commit lowers it, and none could begin.

**Fix.** `Open` halves a timeout that the brokers refuse, down to the usual 30 s.

**Cost.** Such a connection takes up to three more attempts.

**Test.** `kafka.TestALongPatienceFallsBackToATimeoutThatTheBrokersTake`, and `TestFinds/outage-outgrows-kafkas-timeout`.
