# A node rewrote a report's radio details when it distrusted the received CRC

**Found** by a model, as a tester.

**How it showed.** A damaged report with the `radio` 080109b1cbd5826ab49ae76020 had no `radio` at all in its verdict. A shared agent's name was lost in the same way, and with it the limit on that agent's share of the risk budget.

**Cause.** The node decoded the details, cleared the CRC and encoded them afresh. Details that did not decode became empty, and the others changed their order. The agent's name, which must come first, moved to the end.

**Fix.** `record.DropReceivedCRC` cuts out that one field. A station's field that would then come first, and pass for an agent's name, goes too.

**Why the CRC still goes.** To keep it, a stored report would need a flag that it is not to be used, and so a new format. The manual says that it is removed.

**Cost.** None: the path is the same rare one, and no longer allocates.

**Tests.** `server/intake`: `TestTheOtherRadioDetailsStayByteForByte` and `FuzzAReportLosesADistrustedCRCAndKeepsItsPayer`.
