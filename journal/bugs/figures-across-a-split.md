# A history's gaps and the airtime chart were wrong across a split

**Found** as two leads, which a model then showed in unit tests on f4be777c.

**A page of a meter's history could call a delivered reading lost.** Each shard gave only the left-out readings that lie beside its own listed ones. With misdated readings, the one that bounds a gap can be in the parent while the listed one is in the child.
A shard now gives both ends of each run of counters that it leaves out, and the node that joins the answers picks from those. That sends two more small records between nodes for each gap. The test is `admin.TestAHistoryBoundsItsGapsHoweverItsReadingsLieAcrossASplit`.

**The dashboard's chart of airtime saved went flat.** A split hands the airtime of retries to the children. The parent's sum fell, so its rate counted as none, and one hugely negative share set the chart's scale for as long as it was shown.
The two parts of that sum now have rates of their own. The test is `dashboard.TestTheAirtimeSavedStaysAShareThroughASplit`.
