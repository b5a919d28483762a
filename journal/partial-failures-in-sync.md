# `sync` misses no device, and one part's failure stops no other

**An older ChirpStack.** A tester, which was a model, gave 60,000 devices one name, behind a mock that pages as ChirpStack 4.11 does, from a real PostgreSQL. `sync --once` missed 125 to 147 of 600 joined meters, and exited with 0.

| option | verdict |
|---|---|
| Count a fault when a round saw fewer devices than `total_count`. | It stores no more meters. And the source shows that the count joins the multicast groups, so it is too high for a device in two of them. |
| Check that each page is in order of EUI. | Names often follow EUIs, so the first pages may pass, and to change the order half way would miss devices again. |
| Ask for two devices in each direction. If the server ignores that, read its list in one request, and sort it. | Chosen. The source of 4.11.1 puts no cap on `limit`. It takes memory by the fleet, so over a million devices are refused, with the advice to upgrade. |

The mocks of the testers' scripts ignore the direction, so their lists are now read whole. Deletions between pages are covered by `TestDeletingDevicesHidesNoOtherFromARound`.

**Three more** were found by reading, and each was shown by its test:

- A resumed round ended at the offset where it had begun, so devices that new ones had pushed past it were missed. It now ends at the devices that it began with.
- One device for which the server always timed out was taken for an outage, and stopped the round, or every join, for good. It now counts as `failed`, once the server has given other devices' sessions between seven of its failures in a row.
  A list would be no such proof, since The Things Stack's comes from another server than its sessions. If each try takes the whole two minutes of a call, joins still wait for 14 minutes.
- The Things Stack refuses a stream of events whole for one application, and the MQTT client failed a subscription whole for one filter. The others are now followed, `/readyz` names the refused one, and it is asked for again after `--every`.

**Looked at and left.** The pings of gRPC, HTTP/2 and MQTT end only a connection that does not answer them, and not an idle one.
