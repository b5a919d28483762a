# Two tests of the forwarders failed by chance on a busy machine

**Found** by a model, as a fixer, and traced by another. In both the test was wrong, and the product did as the manual says.

**`TestANewerBackupAfterAnOlderOneLosesNoReading`** started the PostgreSQL forwarder and then Kafka's, with readings waiting. A new name begins after what the others have confirmed, so a late Kafka forwarder got none. With a pause of 4 s between the two, the table had 100 readings and the topic 0. The test now registers both names first, as docs/forward.md tells its readers to. It asserts what it did before.

**`TestALimitBeyondTheProbeStopsTheForwarderAndNamesTheReadings`** published five readings, and then took 6,100 round trips to make the broker drop another topic's messages. The forwarder names what it published in the broker's last three intervals, of 2 s each here, and an earlier reading cannot have been dropped. With one reading 6.5 s before the others, it named four of five, as in the failure.
The test now fills the queue to its limit first, and causes one drop just after the readings. It still demands all five. A stall of 4 s within those few steps would still fail it.
