# A frame from before an erasure was rebuilt and kept again

**Found** by a model that tested erasure on 03410128, as real processes.

**How it showed.** Meters were erased while damaged copies under their new keys were held, and a node was killed. When they were registered again, 20 to 39 of 100 such readings were delivered.

**Cause.** The new leader searched the held copies again, and kept the frame a second time, past the end of what the erasure covers.

**Fix.** A frame that is kept from a copy which was held at an erasure is covered by it, as a moved frame is. For the 7 s after an erasure, each such frame costs a pass over the held copies.

At first that went by offsets alone. It missed the first frame that a shard ever kept, and an older erasure of another meter covered the frame too if none had been kept between the two. Erasures are now ordered by the shard's clock as well.

**Test.** `TestAFrameThatIsRebuiltAgainStaysErased` and `TestARebuiltFrameIsCoveredByJustTheErasuresAfterItsCopies`.
