# One verdict on a peer, an heir, and a standby link

## The problem

A node that was lost in a surge cost up to 4 s, and more if it froze. Three parts of a node each had their own timers for a silent peer, and stations had a fourth.
The survivor that won a group was often not the one that would be asked to lead it, so groups changed hands twice. A third of all stations made a handshake at the worst moment, and then sent only 64 reports each.

## The verdict

The mesh gave a peer up after a fixed 500 ms. The replicas followed their own traffic, allowed 0.5 to 2 s by its recent gaps, and had a lease of 400 ms and an election timer of 600 ms on top.
Now the mesh has the adaptive rule, in `core/liveness`, and everything else asks it.

| least silence | outcome |
|---|---|
| 150 ms | Not tried. Living peers on loopback have been silent for 156 ms in a surge, and 238 ms in an import |
| 300 ms, with a ping every 50 ms | Not tried. More pings cost an idle node CPU, and with the present ones a single packet that TCP sends again reaches 300 ms |
| **400 ms, or 2.5 times the longest recent gap** | Chosen. `TestNoNeedlessElections` and `TestStarvedNodeKeepsItsGroups` pass |

The verdict is computed when it is asked for, and not on a tick, so both followers reach it at about the same moment. They still differ by a tick, and the first one's pre-vote used to be ignored.
The second now keeps that request, and answers it when it loses the leader too. A rule that some other peer must be heard was not needed, since a pre-vote can only be won from a peer that is heard.

One thing broke. A replica that had been removed got no more heartbeats from a node that was alive, and so waited 2 s to learn of its removal. Its leader now tells it.

The detour's timers stay, since a detour is harmless and should start sooner. So do the delays before work is shared out again.

## The heir

The placer computes who would lead each group without its present leader, and that voter campaigns first. If its log is behind, the other campaigns at once instead of waiting for its turn.
In the two surge runs whose logs I read, the 13 groups split 7 to 6 within about 100 ms, and none changed hands again.

## The standby

A station already dialled a second node every few minutes, to ask whether its own was barred, and hung up. It now keeps that link. So a standby costs no handshake until one is used.
The standby's node says when it has lost a peer. A station believes that only while its own node has also been silent for 350 ms, so one cut link between nodes moves nobody.

I first counted a stream as a station only from its first batch, which needs no new field. But a gateway that had heard nothing yet then vanished from `status`. The standby now says what it is.

A station keeps its window on a new link, unless its node had said that it was overloaded, or it took over 2 s to find another.

## What each gains

**With no load to speak of.** In the consensus simulation, a leader that is paused, cut off or without power cost 631 ms at the median, and now costs 455 (worst 559, in 300 seeds each).
In `TestFailover`, at 3,000 reports a second, a paused node cost 591 ms while stations had a standby, and 937 and 950 ms before they had opened the next.

**In a surge.** Each run is three quarters of the benchmark's, with the same load for each core:

    reweave sim run --profile lean --scenario storm --noise 0.25 --payloads water --meters 800000 --rate 67500 \
        --cores-per-node 3 --stations 1350 --shards 36 --duration 11s --kill-at 5s [--freeze]

All runs have the new overload controller, and the four changes were switched off by a patch. The 16 cores were shared with nothing, but the machine's other 16 were saturated, and the host took some of their time.
The table gives `failover_ms` in seconds, by seed. A star marks a run in which the player itself was over 200 ms late at p99, which proves little. Seed 84 had random payloads, and seed 83 its kill at 4 s, except in the last two rows.

| changes | fault | seed 81 | 83 | 84 | 85 |
|---|---|---|---|---|---|
| None | killed | 1.94 | 2.64 | 17.2\*, 87,253 refused | 1.99 |
| All | killed | 1.59 | 1.42 | **4.00, 1,066 refused** | 2.46\* |
| None | frozen | 1.90\* | 3.60, 300 refused | 1.88 | |
| All | frozen | **2.29** | 1.39 | 1.79 | 1.86 |
| The standby alone | killed | 1.71 | 2.28 | | |
| The standby alone | frozen | | | | 1.68 |
| The heir alone | killed | 2.18 | | | 1.94 |
| The window alone | killed | | 7.64\*, 72,896 refused | | 2.04\* |
| The verdict alone | frozen | | 2.00\* | | |

So the target of 1 s for a killed node was **missed in every run**, and that of 2 s for a frozen one was met in three of four. The standby alone gained 0.2 and 0.4 s. The heir alone showed no gain,
and the runs of the window and the verdict alone are too few and too disturbed to say. I did not find the cause of the 4.00 s.

What is left looks like CPU. Acknowledgements already took 0.3 to 0.4 s before the fault, the elections were over within 0.1 s, and two nodes of three cores then had about 5.6 cores' work.
Without the controller, one pair of runs took 4.15 against 3.19 s killed, and 4.66 against 3.16 s frozen. All four refused reports, and those with the changes refused more: 22,517 against 5,404 when killed.

## Idle groups

With the pulse no longer running on an idle node, it takes 0.038 to 0.045 of a core. With the groups ticking five times slower, as a bound on most of what silence could gain, it took 0.027 to 0.030.
Quiet groups would need new rules for every timer that rests on heartbeats, and no group is idle under load. They are not built.

## A short cut teaches patience

With 80 ms between sites, receipts once waited 3.2 s when faults followed each other with no rest. The guess was that stations had no standby yet. It was wrong.
Five real replicas in three sites took the same faults of one node or two in each run of a column, on a calm machine. Each fault began as soon as all nodes were ready. The figures are the longest waits for a receipt, in one run each.

| build | 16 faults of 4 s or more | 22 faults of 0.4 to 3.2 s |
|---|---|---|
| As it is | 1.6 s for one node, and 2.3 s for two | 2.6 and 3.1 s |
| A new standby after 0.1 to 0.3 s | 1.5 and 2.3 s | 3.0 and 3.6 s |
| A node remembers no silence | | 1.6 and 1.7 s |

A silence of under 2 s counts towards a peer's pace, whatever caused it. In one trace, two followers gave up a leader after 0.44 s. The other two, whose links to it had lately been cut for a moment, did so after 1.99 s, and the election needed one of them.

It is listed as `short-cut-slows-next-failover`, and `TestAFailoverIsAsQuickSoonAfterAShortCut` shows it. To forget silences would bring back elections in an overload.
A peer could say for how long its process was held up, so that only such silences count. That was not built: it changes the messages between nodes, and a link that loses packets may need the same patience.

### A check of that, and two mends that were tried

The checker had written none of the above. [The trial](../experiments/patience/trial.patch) applies to 3f3d1d7e, and has the simulations, in which three nodes hold three shards.

**The bound of 1.6 s is true, and no looser than needed.** The leader was cut off, deaf or mute for 0.15 to 1.6 s, and 2 s later again in each of those ways, with four seeds for each case.
A new leader took 0.43 s with no cut before, or 0.77 s if the old one was deaf, and at most 1.98 s after one. Receipts waited up to 2.4 s. A cut of 0.3 s was enough for 1.63 s, since TCP's backoff lengthens the silence.

I guessed that a deaf leader's patience and its followers' would add up to 3.7 s. They do not, since a group's own ticks end either wait after 2 s. `TestNoShortCutDelaysAnElectionBeyondAllPatience` now guards that.
Only the words "any failover" were too wide, since a process that has ended is lost at once.

| a silence teaches patience | a new leader after one cut of up to 1 s | after one of 1.6 s | needless terms in 96 minutes of 2 to 10% loss |
|---|---|---|---|
| Always, as now | Up to 1.98 s | 1.96 s | 38 |
| Only if the peer's own clock shows that it was held up | Not run | Not run | 630 |
| Then, or if it is the second in 10 s (`VARIANT=second`) | As with no cut | 1.96 s | 36 |

Neither needs a new message, since the mesh now carries each node's clock, and a peer of release 0.5 would keep the old rule. But the first is unsafe: to TCP, a short cut is a run of lost packets, and a lossy link needs the patience.

The second helps, and was still not taken. The two directions of one cut can heal apart, which makes two silences, and a link that flaps makes more. So the manual would need the same bound.
It also takes some patience from a node whose messages wait in its queues, and it was not tried on real nodes in an overload.
