# The forwarder does not count the readings that arrive after their round

**Found** by a tester, which was a model. Release 0.6 passes the script.

**How it showed.** One gateway heard 900 readings in 2 s. The network server took them all in time and none stayed in doubt, but `reweave_forward_readings_total` was between 711 and 763. With a higher `--gateway-rate` it was 900. The log's `forwarded` is the same count.

**Promise.** The metric's help: "Readings that the target has taken."

**Cause.** Only the round's `tracker` and `Item.NoteHandedOver` add to `Counts.forwarded`. A reading that is set aside, and delivered after its round has closed, passes through the `settler`, which counts nothing.
By reading, that is all of a station's backlog under `--settle-late`, and the watch for stalls then takes a moving queue for a stall.

**Script.** `experiments/finds/testdata/clients4/queued-readings-go-uncounted`.

**Fix.** The settler counts too, and an item remembers that it has been counted.

**Test.** `forward.TestAReadingThatArrivesAfterItsRoundIsCountedOnce`.
