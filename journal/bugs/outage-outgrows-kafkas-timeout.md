# After a long outage, the Kafka forwarder can ask for ever for a longer transaction than the brokers allow

**Found** by a model, as a tester of release 0.6. It is open, and no fix has been tried yet.

**What it takes.** One ordinary fault, and brokers whose `transaction.max.timeout.ms` is under 4 minutes. Here it is 60 s, and Kafka's default is 15 minutes.

**How it showed.** All is well until a broker is out of reach for 100 s. Afterwards each attempt fails with `INVALID_TRANSACTION_TIMEOUT`, and nothing is stored. By reading, only a restart ends that, and a standby does not take over.

**Cause, mostly from reading.** `internal/forward/budget.go`, `waitLonger`, doubles the patience at each timeout, and `kafka/topic.go`, `Open`, gives that as the transaction's timeout. Only a quick commit lowers it again, and none can now begin.

**What would be right.** It falls back to a timeout that the brokers take.

**Test.** `experiments/finds`: `TestFinds/outage-outgrows-kafkas-timeout`, which is expected to fail.
