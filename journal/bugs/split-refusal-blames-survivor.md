# A refused split blamed a sound node

**Who found it.** The project's own test failed twice by chance, last on 0c07cd5e, and a model traced it.

**How it showed.** Just after node 2 was killed, `cluster split` said that node 1 was catching up, and advised waiting.

**The cause.** The first node with any fault was named, and a replica is not ready while its group elects a leader. A first guess, that the new cluster had yet to settle, was wrong.

**The fix.** A node that does not answer is named before any other.

**The test.** `space.TestASplitsRefusalNamesTheNodeThatIsDown`.
