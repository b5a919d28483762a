# A recovered cluster stays shut until it has been told what it forgot

## The problem

After a restore or an accepted loss, the stations sent their spools as soon as a node answered, and the operator's steps came later. Six known issues followed, each with a proof that no fix existed.
Every proof said that the cluster cannot tell two pasts apart, and assumed that it must go on all the same. A review proposed that it wait.

## What was built

The topology has a `Recovery` for each event. `topology/recovery.go` has the rules. That of an accepted loss begins inside its history, since the metadata group may have no leader then, and every survivor stores the history before a group restarts.

| considered | why not |
|---|---|
| Take the reports, and keep them as frames that wait for keys | The room is sized for strays, not for a fleet, and damaged copies are not kept |
| Shut only at level 5 | The first backup that anyone restores with this release is from before it. No log depends on the state, so a restore shuts at every level. An accepted loss needs its history, and so level 5 |
| Have the leader answer with the new reason | An earlier release's node may be the one that forwards, and has no metric for it. The intake refuses, and the leader only declines what was already on its way |
| Count any import as the whole list, as the review proposed | A file of one row would do. Imports now add up by their source, and must reach the number of current sessions. That is a count and no proof: two lists that overlap can pass. Marking each row would cost memory in every session |
| Name the credentials in `cluster recovered` | `sync` and the forwarders must run before that. So `credential admit` is a command of its own, and also works later |
| Refuse an unadmitted reader as `UNAUTHENTICATED` | Every running forwarder would exit. It gets `UNAVAILABLE` until the cluster opens |
| Replace the hold, as the review proposed | Level 4 needs its code anyway, and it spares a consumer that was overlooked. Its hour now begins when the cluster opens, and it covers what was unconfirmed at the loss |
| Refuse late names only for some days | That is the hour again. A truly new name costs one command |

## What went wrong on the way

Below level 5, a new meter's import closes its lower counters to all but kept frames. Shutting the cluster leaves those frames at the stations, so it would have made that loss the usual case. A recovering cluster of such a level puts each meter from the counter 0 first.

The first version began a hold in every new shard, since a shard also asks for one when it first gets a level. Two tests of whole clusters showed a confirmed reading in a backup.

## Costs

Recovery now waits for a person, and a busy station's spool lasts under three hours. A round of `sync` over 27M meters takes 7.5 at its default rate, so `--force` must exist: garbage can be corrected later, and an overflowed spool cannot.
`restore`, `accept-loss`, `status`, the alert, each node's log and each refusal therefore say what is awaited.

Stations are always admitted, since there are thousands and a frame needs its meter's key anyway. So are nodes. That was [changed later](bugs/accept-loss-revives-barred.md).

The testers' scripts that restore or accept a loss now run `credential admit --all` and `cluster recovered --yes --force` before they send. Their judgements are unchanged.

An agent and an MQTT forwarder of ca0658d6 were run through the restore of that release's backup, with the cluster shut for 40 s. The agent logged the refusal's text and kept 3,000 reports, which then got 3,006 verdicts, as resent reports may. The forwarder got its lost name back.
