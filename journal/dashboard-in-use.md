# What a trial in a browser changed in the dashboard

The page had been tested as a display, and was then tried as a tool. Its faults were of six kinds.

**"Healthy" was a default.** The page changed state only when a request ended, and a paused process
ends none: it said "healthy" for 40 s with two nodes dead. A time limit on the request alone would
leave two holes: a viewer whose own poll hangs, and one that wakes with old figures. So each view
carries its age, and a timer in the page calls anything over 4 s old stale, whatever the cause.

**Counters do not show every loss.** A reading counts as lost when its meter is next heard. With a
wrong key, or no station, it never is, so "lost" stays at 0 in the worst cases. Adding a guess to it
would give the page and the report two figures of one name. The page has failed reports beside it
instead, and the banner for silence estimates the missing reports from the mean rate. The first alert
for wrong keys wanted a tenth of all reports, which 20 a second among 30,000 never reach. It now also
fires at 600 in ten minutes. Unknown meters keep only the share, since neighbours' traffic is endless.
A fleet that sends in bursts over 30 s apart will be called silent between them.

**A prior drowned quiet stations.** Counts faded in 5 s, and three reports at the network's usual
damage were added to each station. One report a minute never outweighed them, so a station with every
copy damaged showed 6% to 25%. Now counts stop fading at 20 copies, there is no prior, and the page
gives the number of copies. Such a station shows 100% from the first poll. The map does not call
fewer than three copies heavy damage, which is all that the prior was for.

**State lived in the script.** What is open is now in the address, and rows are plain links. The token
moved from the tab's storage to the origin's, so a new tab has it. A cookie would go to every port of
the host, and a token in the address into every screenshot. Updates change only the nodes that
differ, and a list in use holds still.

**Copies passed for a counter that they did not show.** Damage scrambles a frame's counter, so every
unexplained copy at the address was offered for any counter without a reading. For one that the meter
may not have sent, they are now only counted. The price: a meter's latest transmission, if lost, has
no packet view until the next arrives. Its history still lists the copies.

**Frames had a least width.** 64 bytes wanted 1,244 px. Letting each copy wrap by itself would part
the bytes that are to be compared, so all copies are cut into the same lines, at chunks' ends.

One test runs the real command against three nodes: it pauses the command, sends 20 frames a second
under a wrong key, and stops the station. The rest use a scripted cluster, at widths from 320 to
1,280 px. The lists raised a view of 18,000 stations from 1.5 MB to 2.1 MB.

## A second trial

Fifteen more faults came from using the page as a newcomer would. Most had one of four causes.

| cause | what was done | what was not |
|---|---|---|
| The page had two notions of the period: the form's and the address's | An export submits the form first, and the report asks again every few seconds | Refreshing every second: a report visits every shard |
| Times were local, in a form that the page's own fields refused | Everything is UTC, since reports count UTC days, and the fields take what is printed | Naming the local zone: a history and a report of "the same day" would still differ |
| A link's token replaced the stored one before anyone had checked it | It stays in its own tab until the viewer accepts it | Putting the token in a packet's address, which is made to be passed on |
| Tables kept their columns on a phone | Under 640 px a row becomes a few labelled lines | Shadows alone: a counter that is cut off still reads as another number |

After an outage, stations send their newest reports first, so for a moment every meter shows a gap, and the page said that 88% of readings were lost.
Nodes now note when a station last offered backlog, and the same gaps are called a backlog while a tenth of the stations do. They still make the cluster degraded, so a real loss is not hidden, only less loudly named.

The first screenshot of the real demo showed a report 30 s behind its cards. Its pause was a multiple of the time that an answer took, and an answer counted silent meters by listing every session. That count now comes with the accounts.
