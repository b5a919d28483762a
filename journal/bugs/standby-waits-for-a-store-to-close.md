# A standby waited for a relieved Kafka forwarder to close its connections

**Found** by the release check, which saw Kafka silent for 10.2 s, and measured by a tester, which was a model, on 6d925e08.

**How it showed.** A forwarder that alone lost its way to Kafka was replaced after 9.9 and 10.0 s. Release 0.6 took 4.3 and 5.0 s, and the manual says about 10 s.

**Cause.** Most of the difference is the trial, with its second look of 3 s, and that stays. The rest was the wait for the other to give back what it holds. A store's forwarder holds nothing, and takes a second to close a dead connection.

**Fix.** A store's forwarder gives up its place as soon as it is relieved. The takeover then took 9.0 and 9.1 s, on a busy machine.

**Test.** `TestAStandbyDoesNotWaitForAStoreToClose`.
