# A restored cluster did not say what it had forgotten

**Found** by testers, which were models, on ca0658d6.

**How it showed.** `meters history` said "1 delivered, 0 lost" across two readings that only the lost cluster had. A consumer that had stopped before them missed 7,600 readings, and was "0 readings behind".

**Fix.** The topology records each restore's and accepted loss's time, and how many later readings each witness had. A history shows the period as a gap that is `forgotten`, and not as lost, since consumers may have had its readings.
`restore`, `consumers list` and `status` tell each consumer of it. How far a consumer had read after the backup went with the cluster, so the count is exact only for a second witness.

**Tests.** `TestAMetersHistoryShowsWhatARestoreHasForgotten`, `TestARestoreKnowsWhatEachConsumerMayHaveMissed`, and `TestAnMQTTForwarderThatWasRestartedSinceTheBackupGoesOnThroughARestore`.

**Found later,** by a model that tested the fix. The witness itself was told of nothing, though its forwarder had been down for the last 150 readings. It now gets the same notice, with no count.
`cluster recovered` could also leave out a name that had been registered a moment before, which then got no notice. A leader now lists a name before it answers the registration, as `TestAConsumerIsListedAsSoonAsItIsRegistered` checks.
