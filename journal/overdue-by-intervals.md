# Overdue readings come from the meters' intervals alone

**The problem.** A tester, which was a model, stopped a fleet that sent 200 readings a second. The dashboard's Lost card showed 469 a second, and 1,349 after a restart.
In another run the card fell from 13,049 to 5,459 when one of nine stations returned, and stayed at 0 a second while `missing` grew by 200.
The card added an estimate to a count. The estimate was the mean rate of reports, times the silence, times a lifetime ratio of readings to reports. Any burst skewed it, and it vanished with the first report.

**The choice.** `overdue` is `missing` less `lost`, so the cards add up by construction. It has its own card, in place of the one for airtime. The estimate and the median rate that patched it are deleted.
Frames that wait for keys no longer count, since they are copies and may be a neighbour's. A fleet with no intervals has no overdue readings, and the card says why. The mean rate is still kept, but only to spare a network that is always quiet the alarm for silence.

**The rate.** These options were weighed by reading the code, and only the last was built.

| option | why not |
|---|---|
| The growth of `missing` between two polls | A large shard's survey moves once in 15 s, and each replica's at another moment. |
| The sum of 1 / interval over the overdue meters | One lost reading keeps its meter overdue for half an interval, so ordinary losses would count at half their rate. Over the silent meters only, it starts an interval late. |
| One rate for the lost and the overdue together | A returning meter turns overdue readings into lost ones, which would count twice. |
| Count, in the survey, the readings that fell overdue in the last 5 s | Chosen. It needs no earlier state, so a restart changes nothing. |

**A frozen node.** The page dated each poll by its end. A poll that waited a second for a frozen node was followed at once by a quick one, so a second's growth was divided by 3 ms.
Dating it by its start is wrong when the client first asks the frozen node. So the page goes by the growth of the nodes' own uptimes, and never takes two statuses less than a second apart.

`TestBrowserShowsTheRatesOfAKnownFleet` takes 200 readings a second through a frozen node, a silence, a restart during it, and a partial return.
