# A failed read was blamed on the packs

**Found** by a model's sweep of the whole-node simulation on 843a7b44, with the single seed 75012347. The code is the same in 03077ee7.

**How it showed.** While half of a node's reads failed, a read of a kept frame gave "a pack is missing or damaged", and named a sound file.

**The cause.** A feed looks for a block in its segment's plain file, and then in its packs. If the first read met an I/O error, and the packs had never held that block, their error was returned in place of the disk's. The block was still noted for mending. But the failure did not count towards the eight after which a consumer's search gives up on the disk.

**The fix.** The disk's error is returned, as it already was for a segment with no packs. It still counts as damage. No format changes.

**The test.** `TestAFailedReadOfAPlainBlockIsNotBlamedOnThePacks` fails without the fix.
