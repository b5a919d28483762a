# `cluster replace` took another member for the new node

**Found** by a model that tested the operator's tools on 03077ee7, as real processes.

**How it showed.** Given a running member's address by mistake, it barred the old node, added none, and said to start that member with an empty data directory.

**Cause.** Any later member at the address passed for the newcomer of an interrupted try.

**Fix.** A node that already runs is refused, unless the old one is draining or removed. The advice to start a node empty now excepts one that has run before.

**Test.** `TestARunningMemberIsNoNewcomer`.
