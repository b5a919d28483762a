# Of several kept frames far behind, only one was delivered

**Found** by a model that tested kept frames on 03410128, as real processes.

**How it showed.** Frames with the counters 100, 400 and 700 waited, and the keys came with the counter 2,100. Only 700 was delivered.

**Cause.** The first find ended the other searches at its address. They began again unpaid, so each needed a second frame near it.

**Fix.** A paid find that ends other searches queues its address for [the surplus](../budget-surplus.md), ahead of strangers. That takes a few seconds for each frame.

**Test.** `TestKeptFramesFarBehindAndFarApartAreAllDelivered`.
