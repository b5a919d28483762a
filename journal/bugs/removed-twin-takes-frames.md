# A removed twin came back, and took a disabled device's frames

**Found** by a model that tested the registry on e74a7c1b, as real processes. It came with [an earlier fix](disabled-twin-delivers.md).

**How it showed.** One twin was disabled, and the operator removed the other, which the server still had. `sync` added that again, and it got all 100 kept frames.

**Cause.** The removal ended the disabled session too, so the put saw no twin, and took its keys over.

**Fix.** When a network server puts an ended session again, the disabled sessions with its address and key first come back as twins. The conflict then goes on. A meter that is new still takes over a disabled one's keys.

**Cost.** A shard that has disabled devices looks up each session of a put once more.

**Test.** `registry.TestARemovedTwinThatReturnsTakesNothingFromADisabledOne`.
