# The last sound readings before a lost file never came

**Found** by a tester, which was a model, while it tested the forwarders on 94be405.

**How it showed.** A cursor lay 20 readings before a file that all replicas had lost. Those never came, so `consumers skip` refused the span.

**Cause.** A batch that met an error dropped the records that it already had.

**Fix.** It is sent, and the next batch meets the error.

**Test.** `TestAReaderGetsTheSoundRecordsBeforeOneThatFails`.
