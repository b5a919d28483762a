# A split after a second restore stopped every reader

**Found** by a model that tested the operator's tools on 94be405.

**How it showed.** A cluster that had been restored once was backed up, split, restored and split again. Forwarders and `tail --cursors` then exited at every start, since their cursors were "of a history that was given up".

**Cause.** The new split gave the undone children's numbers again. A child knew only its parent's last era, so it refused a stale cursor of any era between the first and that one.

**Fix.** From level 4 a child begins with a fork for each of its parent's, so such a cursor means its start.

**Left.** A split that is made before the upgrade is final still has the bug, since both releases must write the same children.

**Test.** `TestAChildTakesTheCursorOfOneThatAnEarlierRestoreHad`.
