# A restarted Kafka forwarder wrote its cursors over readings that Kafka had lost

**Who found it.** A tester, which was a model, found it on real processes of e137d1f7 and a mock broker, while it tested the latest fixes.

**How it showed.** The forwarder was restarted, and the broker's disk was then rolled back. Nothing was logged, and the topic ended with 400 of 1,000 readings.

**The cause.** Since 346b116f, cursors that were lost without their readings are written again. A connection judged that by the readings which it had written itself, and a new one had written none.

**The fix.** A connection notes where the topic ends once it has fenced the earlier ones. If the broker does not say, a later loss of cursors counts as one of readings too.

**The test.** `kafka.TestANewConnectionNoticesThatAnEarlierOnesReadingsWereLost`.
