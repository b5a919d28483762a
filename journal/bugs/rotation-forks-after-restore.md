# A rotation's first step, taken again after a restore, hid the holders of the earlier one

**Found** by a model that tested the operator's tools on 03077ee7, as real processes.

**How it showed.** The backup was from before the step. A station kept its credential of the lost first step, `status` said that nobody was behind, and the second step cut the station off.

**Cause.** Only the steps' numbers were compared, though each first step makes a root of its own.

**Fix.** Nodes say when their newest root was made. During a first step, a holder whose credential was issued before then is behind. One that was issued by a slower clock may have to be renewed again.

**Test.** `TestAHolderOfAnEarlierFirstStepIsBehind`.
