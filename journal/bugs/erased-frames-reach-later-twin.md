# An erased meter's frames reached a twin that came days later

**Found** by a model that tested the core on real processes, with their clocks moved on.

**How it showed.** A meter was removed, stayed on the air, and was erased two days later. After 36 hours more, its keys were registered under another EUI. That meter got the five frames which had been waiting at the erasure.

**Cause.** Only the ended session's row ties those keys to the erased EUI. It was freed 72 hours after the removal, while the frames can wait for as long after the erasure.

**Fix.** At level 4, a row is not freed while its meter's erasure may cover a kept frame or a copy. A fixed time would not do, since [frames can be held for longer](kept-frame-expires-while-due.md).

**Cost.** Such a row can stay some days longer, and `meters show` lists it meanwhile. It has no keys, and the erasure itself keeps the EUI for as long.

**Test.** `shard.TestAnErasedMetersFramesDoNotReachATwinThatComesDaysAfterItsRemoval`.
