# The queue for kept frames never came to rest

**Found** by `TestReplicasAgreeWhateverIsDoneInAnyOrder`, in 15 of 150 seeds. A model traced five of them, to two causes. Each made an address due every second until its frames expired.

- **Turning a page counted as a change.** A round for savings that also has a change makes no paid search, and queues its address again. So an address with several pages never left the queue, and only its first page was searched from savings. A page now has only the cause that its reading began with.
- **A frame was proven, and could not be delivered.** Its search from savings ended at the match, which queued the address for the other frames, and the next search found the same one. Such a frame is now noted as spent, until a put at its address.

All 150 seeds then passed. The test is `shard.TestTheRetriesRestBesideFramesThatCanOnlyWait`.
