# Some addresses stopped splicing

**Found by** a model that tested repair on 94be405.

**How it showed.** For one address in 16, up to half of the readings were not rebuilt from two copies that had each lost another chunk.

**Cause.** Such a frame's first byte looks like LoRaWAN's. The test for grouping then read a byte of ciphertext as the length of FOpts, and left out up to 24 bytes.

**Fix.** The search compares [whole frames](short-copies-not-spliced.md).

**Test.** `TestCopiesWhoseDamageLiesInDifferentChunksAreSpliced`, in `internal/core/search`. A quarter of its addresses are of that kind.
