# A lost answer makes the network server get a frame twice

**Who found it.** A model, while it [compared the documents](documents-disagree.md) of 94be405.

**How it shows.** If a `PUSH_ACK` is lost or takes over 300 ms, the server gets the frame again, and the reading is not listed as in doubt.

**The cause.** The manual of 94be405 promises both that a reading arrives once and that an unanswered frame is sent again.

**What was tried.** We made the forwarder send each copy once, and leave an unanswered reading in doubt. Seven other tests of `internal/forward/netserver` then failed. Frames no longer outwaited a server that was down, or a gateway that it ignored.
Each such reading would wait for a replay, which the server drops once the meter has sent again. So the attempt trades a repeat, which the server's check of counters discards, for a lost reading.

**Why no fix exists.** Take one history in which the datagram is lost, and one in which its answer is. The forwarder sees the same silence in both, and Semtech's protocol has no way to ask what has arrived. The first needs a second datagram, and the second forbids it.

**The test.** `netserver.TestAFrameWhoseAnswerIsLostArrivesOnce` is the expected failure.
