# A neighbour swept a meter's marks

**Found** by a model, while it checked [the refund's proof](../plain-refund.md).

**How it showed.** A mark names its key by a fingerprint of 24 bits, and was dropped once any meter with that address and fingerprint had passed its counter. Among 27 million meters under one prefix, about 0.65 such pairs are expected. The one that is behind got tests without limit, and 100 guesses cost nothing.

**Fix.** A mark stays until every such meter has left its zone. `TestAMarkOutlastsANeighbourWithItsKeysFingerprint` failed before.
