# A Kafka forwarder on a thin link could not start again

**Who found it.** A tester, which was a model, found it on real processes of 03077ee7, while it tested the clients and forwarders.

**How it showed.** A link of 512 kbit/s carried the live traffic, but a restarted forwarder stored nothing.

**The cause.** A start read all of the cursors' topic that was not yet compacted, and began again after 30 s.

**The fix.** It reads the last 16 offsets, and looks four times further back each time that it finds no committed position.

**The test.** `kafka.TestAStartReadsOnlyAsFarBackAsTheLastPosition`.
