# On a thin link, a backlog made healthy forwarders replace each other

**Found** by a tester, which was a model, on 6d925e08. Release 0.6 does not have it.

**How it showed.** Two HTTP forwarders had links of 2 Mbit/s from the cluster, and a backlog of 30,000 readings. With no fault, each of six runs had one to four takeovers, and left 2,700 to 7,200 readings in doubt.
A lone HTTP forwarder kept giving its readings back, and in two runs of three had sent little over half when 70 s were up. Release 0.6 needed 35 to 44 s.

**Cause.** The nodes' answers to a forwarder's attendance shared a connection with its readings, and lay behind them for seconds. A forwarder now takes that for being cut off, and an HTTP forwarder also posts nothing meanwhile.

**Fix.** Attendance has connections of its own.

**Also tried.** A standby did not believe that a forwarder was cut off if most nodes heard it. That left some takeovers, and did nothing for a lone forwarder.

**Cost.** A forwarder has one more connection to each node. A link whose own queue holds over a second still delays the answers.

**Test.** `TestAttendanceSharesNoConnectionWithReadings`.
