# A frame from before an erasure was rebuilt and kept again

**Found** by a model that tested erasure on 03410128, as real processes.

**How it showed.** Meters were erased while damaged copies under their new keys were held, and a node was killed. When they were registered again, 20 to 39 of 100 such readings were delivered.

**Cause.** The new leader searched the held copies again, and kept the frame a second time, past the end of what the erasure covers.

**Fix.** A frame that is kept from a copy which was held at an erasure is covered by it, as a moved frame is. For the 4 s after an erasure, each such frame costs a pass over the held copies.

**What remains.** That does not cover a frame whose copies are all held by other shards, or the first frame that a shard ever keeps, unless the erased meter had a session at its address.

**Test.** `TestAFrameThatIsRebuiltAgainStaysErased`.
