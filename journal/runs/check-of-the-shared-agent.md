# Check of the shared agent

Each case ran once, with the agent and three nodes as separate processes, and mock gateways on loopback addresses of their own. Every verdict was compared with the frames that were sent.

| case | result |
|---|---|
| All nodes down for 40 s, and the agent killed 2 s after its last frame | All 8,692 frames reached the cluster under their gateways, and the network server got as many |
| A gateway's datagrams from another gateway's address | Unanswered, and counted as `wrong_address` |
| The list emptied, then spoilt, then saved with a title, semicolons, empty rows and four spellings of an EUI | The last good list stayed, and then the new one was followed |
| A gateway removed with 502 reports spooled, before the kill | All arrived |
| A gateway added that the credential lacks | Its 50 reports waited, and arrived after the renewal |
| One gateway revoked | Only its reports waited. A plain renewal left it out, and one with `--gateways` admitted it |
| A spool of 2 MiB, with two floods in turn and two quiet gateways | The quiet ones lost nothing. The floods' 88,910 missing reports were exactly those counted as `turned_away` |
| A station's spool from release 0.5, left by a kill and by a stop | All 12,000 reports arrived |
| A cluster at level 4 | The agent is refused on both transports, and its report arrives after `finalize` |

## Found

- **Two floods in turn left a quiet gateway no room at all.** Each could take half, and the first kept what it had. Now nobody grows into another's equal part. A test of the division showed it; the run above came after the fix.
- **Frames were lost at the socket in an outage, and nothing counted them.** [The bug's entry](../bugs/shared-agent-overloaded.md) has the cause and the figures.

## Not tried

An outage of hours, a disk that is really full, a rotation of the authority, and the unit under a running systemd.
