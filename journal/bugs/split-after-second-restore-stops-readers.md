# A split after a second restore stopped every reader

**Found** by a model that tested the operator's tools on 94be405.

**How it showed.** A cluster that had been restored once was backed up, split, restored and split again. Forwarders and `tail --cursors` then exited at every start, since their cursors were "of a history that was given up".

**Cause.** The new split gave the undone children's numbers again. A child knew only its parent's last era, so it refused a stale cursor of any era between the first and that one.

**Fix.** Such a cursor means the child's start. The first fix gave a child its parent's forks, which [was not enough](other-split-after-restore-stops-forwarders.md).

**Left.** Until the upgrade is final, nodes of 94be405 still refuse such a cursor, and so does `Confirm` (L12).

**Test.** `TestAChildTakesTheCursorOfOneThatAnEarlierRestoreHad`.
