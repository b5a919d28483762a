# Repeated erasures used up the limit

**Who found it.** A tester, which was a model, showed it on real processes of 94be405, while it recorded histories under load and faults.

**How it showed.** After the same 20,000 meters had been erased five times, no meter could be erased for three days. The refused call still removed its meter.

**The cause.** Each call listed every EUI again, in every shard, and all counted against the limit of 100,000. The removal came before the listing.

**The fix.** At level 4 an erasure takes the place of its meter's earlier one, and keeps that one's addresses. A call lists its erasures before it removes any meter, and again afterwards, which costs one more command in each shard. The manual gives the limit.

**The test.** `registry.TestARepeatedErasureTakesNoRoomAndARefusedOneRemovesNothing` and `shard.TestARepeatedErasureStillCoversTheFirstOnesAddresses`.
