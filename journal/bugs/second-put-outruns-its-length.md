# A second put did not wait for the other nodes to learn its reading length

**Who found it.** A model found it by reading b3d746f3. It has not been shown on real processes.

**How it showed.** A recorded history seemed to show it: five damaged copies got the verdict `noise` at once, in a run's first half second. That was my wrong guess. A tester, also a model, saw that those copies had been sent before their meters were stored, so the checker was at fault.
With the checker mended, 15 runs passed both with the fix and without it.

**The cause.** A put that adds a length waits for the other nodes to learn it, since until then they take its damaged frames for noise. A second put, at a node that had already learnt it, did not wait. 94be405 has the same code.

**The fix.** In a cluster with several lengths, every put that names one waits while a peer's topology is behind. That costs it up to 1 s. Imports of 100,000 meters were no slower.

**The test.** `admin.TestAPutWaitsForALengthThatAnotherHasJustAdded`.
