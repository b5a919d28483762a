# An agent behind a load balancer never left a node that was cut off

**Found** by a model, as tester. The node asked its stations to leave, and 1 of 1,202 reports was acknowledged in 60 s.

**Cause.** A station never dialled the address of its present link, and the node's refusals kept that link from counting as silent.

**Fix.** A station that has been asked to move, and has one address, dials that again. It keeps its link until another node is ready.

**Cost.** If that address is really one node's, the station makes up to two handshakes a second while the node asks it to leave.

**Test.** `TestAStationWithOneAddressDialsItAgainWhenAskedToMove`, and the script of this name.
