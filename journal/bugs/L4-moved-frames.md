# A moved frame lost its time, and a silent meter got one look only (L4, V3)

**Found** by a model that listed the known bugs of 94be405 from the journal and the code.

**How it showed.** It was not seen on real nodes. A `plain` meter jumps and falls silent, and its last frame is believed because of when it came. A frame that was moved to free room took the time of the move.
So it lost that ground and expired, and any moved frame could outlast its 72 hours without limit. The look was also taken only once, however low the bucket was then.

**Cause.** A frame's time was that of its stretch, and stretches had to be in order of age.

**Fix.** At level 4 a moved frame goes into a stretch with its first time, and expiry looks at all stretches. That needed no new field. A silent meter's address gets a look every two hours, until its frames have all expired.

**Test.** `TestAMovedFrameKeepsItsTime`, `TestALastFrameAfterAJumpIsDeliveredThoughItWasMoved`, `TestASilentMetersAddressGetsLooksForAsLongAsItsFrameWaits`, and the store's model test.
