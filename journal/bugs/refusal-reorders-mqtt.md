# A meter's later readings overtook one that the broker refused

**Found** by a tester, which was a model, while it tested the forwarders on 94be405.

**How it showed.** After one "quota exceeded", a meter came as 1 2 0 3.

**Cause.** Its later readings were in flight already.

**Fix.** A meter has only one reading in flight. One meter's backlog therefore costs a round trip a reading.

**Test.** `TestAMetersNextReadingDoesNotOvertakeARefusedOne`.

**The script.** Its copy gives `--lossy-broker`. Another model [judged that as strict](../runs/check-of-finds.md#the-adaptations).
