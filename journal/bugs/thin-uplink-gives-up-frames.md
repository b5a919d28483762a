# An agent flooded a thin uplink, and gave up sound frames

**Found by** a model, as tester, on a link of 32 kbit/s.

**How it showed.** While 900 spooled frames went, 25 to 38% of joins were lost or late, and 3 to 11 frames were given up as if the server could not parse them.

**Cause.** The pusher heeded neither loss nor delay. A small probe that slipped through a full queue counted as proof that the server refused the frame.

**Fix.** A throttle slows the spool on loss and on delay. A frame's last seven tries are followed by a probe of its own size, and count only while its gateway loses nothing else.
No frame was then given up, no join was lost or late, and no live reading took over 10 s.

**Cost.** The spool gives way to the cluster's backlog, and then took about 9 of the link's 14 frames a second. By arithmetic, a link that loses a tenth of its datagrams at random carries about 4 a second.
A frame that the server truly cannot parse is kept for as long as the link goes on losing others.

**Tests.** `TestLossGivesNoFrameUp` and `TestABacklogTakesWhatIsSpareAndLeavesLiveFramesTheirRoom`.
