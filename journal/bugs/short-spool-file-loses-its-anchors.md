# Damage to every anchor loses a chunk's other records

**Found by** a model that read [the journal](spool-damage-costs-a-page.md).

**How it shows.** Zeros over the first 150 bytes of a file of five reports lose all five, where they touch two. The loss is now counted.

**Cause.** A record's length, id and time are told against its chunk's anchor, and a file under 512 bytes has only the two copies at its start.

| option, none of them built | why not |
|---|---|
| Take another chunk's anchor | A record's check does not cover the anchor, so it would pass with a wrong time and frequency. |
| One more copy when a file is sealed | A killed agent writes none, and it would lie in the same sector of 512 bytes, which is the least that a disk loses. |
| Records that stand alone, with a check of 32 bits | That is the first format, whose reports took far more room. It would also end the rare false record, but every outage would lose more. |

**It stays open,** as `TestDamageToEveryAnchorOfAShortFileSparesItsOtherRecords` in `internal/station/spool` shows.
