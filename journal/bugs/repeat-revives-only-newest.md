# The repeat of a put brought back only a removed meter's newest session

**Who found it.** A tester, which was a model, suspected it while it tested the registry on 3da840a6. A unit test confirmed it, but only for a call whose first try had failed halfway.

**How it showed.** A removed meter was put again with two of its old sessions. The older stayed ended, and its frames gave no readings.

**The cause.** The first try had listed both. The repeat took the older for a replaced session whose grace was over.

**The fix.** A row that has a remembered fingerprint was ended by a removal, so the repeat puts it. That needs level 4, and costs nothing.

**The test.** `registry.TestEveryOldSessionOfARemovedMeterCanBePutAgain`.
