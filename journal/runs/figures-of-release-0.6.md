# The figures of release 0.6

These are the runs behind [the manual's page](../../docs/performance.md), but for those to which it links by themselves. Unless a section says otherwise, they ran in the order shown, on a fresh 32-core AMD EPYC virtual machine that ran nothing else, with three nodes of 4 cores.
Each program played its own load. An asterisk marks a run in which the machine's host was short of CPU, which the load's lateness shows too.

## The main job

    PROFILE=full SEED=61901 benchmarks/run.sh main
    reweave sim run --profile full --seed 61901 --meters 27000000 --rate 30000 --scenario storm --duration 30s --kill-at 10s --cores-per-node 4

The second command has random payloads. The baseline, 96ee495, ran it with `lean`. Every audit was clean, and none of a run's 2.66M reports was refused. Waits are in ms.

| seed | commit | payloads | recovered, % | receipt p99 | delivery p50, p99 | failover | µs a report | peak MB | load late, p99 |
|---|---|---|---|---|---|---|---|---|---|
| 61901 | ca0658d6 | water | 98.97 | 355 | 77, 531 | 484 | 59.6 | 9,730 | 7 |
| 61901 | 96ee495 | random | 27.54 | 146 | 32, 203 | 805 | 64.8 | 3,336 | 4 |
| 61901 | d41f45e4 | water | 99.08 | 164 | 74, 194 | 522 | 48.7 | 5,804 | 6 |
| 61901* | d41f45e4 | random | 69.64 | 870 | 201, 1,114 | 1,355 | 58.8 | 4,575 | 545 |
| 61902* | ca0658d6 | water | 98.87 | 490 | 113, 922 | 646 | 79.2 | 9,738 | 123 |
| 61902 | 96ee495 | random | 27.37 | 164 | 33, 208 | 575 | 60.4 | 3,344 | 5 |
| 61902 | d41f45e4 | water | 99.11 | 172 | 77, 201 | 481 | 53.9 | 5,817 | 7 |
| 61902 | d41f45e4 | random | 69.95 | 156 | 76, 499 | 391 | 42.5 | 4,571 | 6 |
| 61903 | ca0658d6 | water | 98.97 | 246 | 82, 499 | 674 | 66.7 | 9,761 | 7 |
| 61903 | 96ee495 | random | 27.37 | 403 | 35, 426 | 932 | 68.6 | 3,351 | 6 |
| 61903 | d41f45e4 | water | 99.11 | 166 | 74, 195 | 555 | 50.9 | 5,809 | 6 |
| 61903 | d41f45e4 | random | 69.97 | 151 | 76, 499 | 400 | 37.4 | 4,563 | 5 |

On the two calm pairs, a report costs 0.82 and 0.76 of ca0658d6's. [Commit 10ce3c17 had 0.66](main-job-after-the-glimpse.md), and failovers of 388 to 437 ms, in 6.5 GB.
So the changes since then gave back part of the gain. [Packed rows](../packed-rows.md) are one suspect, since their own trial lost on both counts. [The search for the cause](../the-cost-of-the-new-features.md) led to the next runs.

The 70% for random payloads first looked like a fall from release 0.4's 72.2%. But those meters had earlier readings, and these have none. With the same command and seed 61902, ca0658d6 recovered 69.84%.
It took 70.6 µs and 8,892 MB, refused 2,554 reports, and had a failover of 595 ms.

## The main job again

Every audit was clean.

| seed | commit | recovered, % | refused | receipt p99 | delivery p50, p99 | failover | µs a report | peak MB | load late, p99 |
|---|---|---|---|---|---|---|---|---|---|
| 65901 | ca0658d6 | 98.89 | 11,211 | 656 | 84, 698 | 586 | 68.2 | 9,738 | 8 |
| 65901 | 42a52cca | 99.12 | 0 | 172 | 72, 196 | 510 | 46.9 | 5,863 | 6 |
| 65902 | ca0658d6 | 98.99 | 0 | 182 | 79, 315 | 589 | 61.8 | 9,756 | 6 |
| 65902 | 42a52cca | 99.10 | 0 | 150 | 68, 186 | 449 | 35.9 | 5,821 | 5 |
| 65903* | ca0658d6 | 98.91 | 0 | 301 | 96, 419 | 779 | 75.2 | 9,707 | 29 |
| 65903 | 42a52cca | 99.05 | 0 | 161 | 70, 194 | 417 | 40.4 | 5,865 | 5 |

A report costs 0.69, 0.58 and 0.54* of ca0658d6's, against a goal of 0.5. The goals of 4.5 GB and 300 ms are missed too. Delivery's 200 ms is met, and recovery has not fallen.
One commit's cost varied by 11 µs, and d41f45e4 ran on another machine, so these runs do not say how much the last changes gained.

The host was also short of CPU in 42a52cca's second run, where the import was slow but the storm's load was on time. Its first run still owed 8 second passes after a minute, which was not traced.

## The main job after the fixes

Every audit was clean.

| seed | commit | recovered, % | refused | receipt p99 | delivery p50, p99 | failover | µs a report | peak MB | load late, p99 |
|---|---|---|---|---|---|---|---|---|---|
| 91101 | ca0658d6 | 98.9 | 1,467 | 470 | 80, 576 | 473 | 62.0 | 9,764 | 7 |
| 91101 | 0dcef1fb | 99.1 | 0 | 162 | 74, 192 | 386 | 48.0 | 5,871 | 6 |
| 91102 | ca0658d6 | 99.0 | 0 | 138 | 76, 218 | 515 | 59.1 | 9,831 | 6 |
| 91102 | 0dcef1fb | 99.1 | 0 | 164 | 73, 200 | 483 | 45.3 | 5,882 | 6 |
| 91103 | ca0658d6 | 99.0 | 0 | 221 | 79, 442 | 631 | 64.4 | 9,800 | 7 |
| 91103 | 0dcef1fb | 99.1 | 0 | 163 | 73, 198 | 509 | 45.3 | 5,874 | 6 |

**A report costs 0.77, 0.77 and 0.70 of ca0658d6's, which is worse than 42a52cca's 0.54 to 0.69.** The two were never run in turn, so this does not say whether the fixes cost that, or whether the earlier runs were lucky. [A later comparison](../the-cost-of-the-new-features.md#the-fixes-after-that-show-no-cost) points to luck.

Three more pairs ran on a calm host. They give 0.69, 0.68 and 0.74, and delivery missed its 200 ms once.

| seed | commit | recovered, % | refused | receipt p99 | delivery p50, p99 | failover | µs a report | peak MB | load late, p99 |
|---|---|---|---|---|---|---|---|---|---|
| 95101 | ca0658d6 | 98.9 | 2,431 | 650 | 81, 675 | 527 | 65.6 | 9,767 | 7 |
| 95101 | c1d44357 | 99.1 | 0 | 169 | 74, 202 | 487 | 45.5 | 5,862 | 6 |
| 95102 | ca0658d6 | 98.9 | 0 | 219 | 81, 448 | 564 | 66.6 | 9,784 | 7 |
| 95102 | c1d44357 | 99.0 | 0 | 168 | 73, 191 | 519 | 45.2 | 5,877 | 6 |
| 95103 | ca0658d6 | 99.1 | 0 | 154 | 76, 250 | 442 | 57.4 | 9,727 | 6 |
| 95103 | c1d44357 | 99.1 | 0 | 157 | 71, 190 | 515 | 42.5 | 5,878 | 6 |

With `METERS=1000000 RATE=1111 CORES=2` and seeds 91001 to 91003, a report took 233, 249 and 244 µs on 0dcef1fb, against 277, 274 and 258. A node peaked at 1.5 GB against 1.6, and both recovered 99.0 to 99.2%.

## The main job, for the manual

The newer code is 96120eff with [one allocation fewer](../the-cost-of-the-new-features.md#what-was-left-to-gain). Every audit was clean.

| seed | commit | recovered, % | refused | receipt p99 | delivery p50, p99 | failover | µs a report | peak MB | load late, p99 |
|---|---|---|---|---|---|---|---|---|---|
| 97201 | ca0658d6 | 98.8 | 7,740 | 640 | 90, 710 | 597 | 72.6 | 9,780 | 10 |
| 97201 | newer | 99.1 | 0 | 155 | 71, 190 | 446 | 43.1 | 5,864 | 6 |
| 97202 | ca0658d6 | 99.0 | 0 | 216 | 81, 493 | 543 | 64.8 | 9,773 | 6 |
| 97202 | newer | 99.1 | 0 | 158 | 70, 189 | 414 | 41.2 | 5,857 | 5 |
| 97203 | ca0658d6 | 99.0 | 0 | 211 | 77, 470 | 531 | 59.5 | 9,789 | 6 |
| 97203 | newer | 99.1 | 0 | 164 | 72, 192 | 434 | 43.0 | 5,852 | 6 |

A report costs 0.59, 0.63 and 0.72 of ca0658d6's. **That is no gain over the pairs above:** the change is far too small to show, and the host was at its busiest in ca0658d6's first run.
The twelve pairs since 42a52cca give 0.54 to 0.77, with a median of 0.69. The goals of 0.5, 4.5 GB and 300 ms are missed.

## A normal day, a surge, and the limit

    run="reweave sim run --profile lean --cores-per-node 4 --seed 62901"
    $run --meters 2000000 --scenario normal --duration 20s --rate 30000 --linger 10ms
    $run --meters 9000000 --scenario storm --duration 30s --rate 90000 --noise 0.25 --kill-at 10s --timeline 5s
    $run --meters 9000000 --scenario normal --duration 20s --rate 340000 --drain 2s --timeline 5s

JetStream ran as in `PROFILE=lean STREAMS=1 benchmarks/run.sh jetstream`, and took 50.1, 50.5 and 51.3 µs a report. The newer commit also had `--second-passes 20s`, to save time, so an import's pass may have run on into its measurement.
Every audit was clean. The host withheld 1 to 5% of the CPU.

| seeds 62901 to 62903 | ca0658d6 | 050532a9 | goal |
|---|---|---|---|
| Normal day: µs a report | 34.2, 32.4, 34.9 | 33.1, 31.8, 27.1 | |
| Against JetStream | 0.68, 0.64, 0.68 | 0.66, 0.63, 0.53 | 0.4: missed |
| Receipt p99, ms | 138, 117, 116 | 133, 125, 154 | |
| Delivery p99, ms | 118, 112, 111 | **126, 126, 138** | |
| Surge: refused | 19,744, 0, 0 | 0, 0, 0 | None: met |
| Failover, ms | 1,230, 619, 479 | 771, **778, 672** | 600: missed |
| Delivery p99, ms | 3,712, 803, 640 | 771, 730, 707 | |
| Recovered, % | 63.2, 63.8, 64.2 | 63.7, 64.1, 64.2 | |
| µs a report | 25.5, 24.9, 23.8 | 24.8, 24.0, 24.1 | |
| Peak, GB | 4.5 | 3.2 | |
| Overload: thousands taken a second, in the first 20 s | 494, 559, 520 | **454, 540**, 545 | 1,300: missed |
| Refused, millions of 20.1 | 6.4, 6.0, 5.2 | 7.0, 5.6, 6.7 | |
| Recovered, % | 27.4, 31.1, 30.9 | **23.0, 30.1, 29.9** | |
| Load late, p99, ms | 3,113, 313, 725 | 2,056, 586, 111 | |

Offered 1.3M a second, in one run, 050532a9 took 557,000. **So without history, throughput has not risen.** On another day ca0658d6 took 623,000 to 656,000.

## Single runs of 050532a9

The first two rows are the main job on nodes of 2 cores. All were clean, and refused nothing. An idle node took 0.04 of a core.

| run | seed | recovered, % | delivery p99, ms | longest receipt at the fault, ms | µs a report | peak MB |
|---|---|---|---|---|---|---|
| 1M meters, 1,111 packets a second | 62902 | 99.07 | 98 | 146 | 233 | 1,530 |
| 9M meters, 10,000 a second | 62902 | 99.12 | 182 | 264 | 68 | 3,064 |
| The manual's three splits, which took 4.3 s | 62903 | 98.70 | 922 | **1,136**, where release 0.4 had 589 to 653 | 267 | 2,886 |

The sizing's 270 bytes a session are a sum, and no run was long enough to show them: [211 for unpacked rows](../packed-rows.md), 8 for the interval, and [47 for rings and ledgers](../short-rows.md) after three weeks.

## On a machine with a load average of 170 to 300

**An absence** ran twice, with seed 64901 and the manual's command. On d41f45e4 it shared its cores with other work, and the load was 8.7 s late. **That run failed its audit:** 6,425 verdicts took up to 15.8 s, and 75 deliveries up to 10.2 s.
Service took 10.6 s, and catching up 28 s. On 42a52cca it had cores set aside, and the load was 21 ms late. That run was clean, with 2.1 s and 18 s. Starved nodes are the likely cause of the first, but it was not traced.

**The disk's run** gave nothing to use. With 1M meters, 5,000 packets a second and seed 64902 on d41f45e4, its load fell 8 minutes behind. It failed, with verdicts of up to 247 s, and was not repeated.

**Answers** ran once each on 3db2eb6c, with seed 86301. All audits were clean.

| case | clean p50, p99, ms | repaired p50, p99 | RX1 of prompt frames, % | longest pause, ms | sent for a confirmed reading | retries saved: true, reported | late answers: true, reported |
|---|---|---|---|---|---|---|---|
| `normal` | 40, 80 | 45, 117 | 99.9 |  | 1.009 | 307, 307 | 304, 302 |
| `normal-unmodified` | 1, 9 |  | 100.0 |  | 1.053 | 0, 0 | 1078, 1072 |
| `storm` | 56, 179 | 63, 209 | 99.9 |  | 1.011 | 2406, 2409 | 646, 641 |
| `storm-unmodified` | 1, 11 |  | 100.0 |  | 1.495 | 0, 0 | 744, 744 |
| `quiet` | 21, 44 | 26, 123 | 100.0 |  | 1.003 | 8, 8 | 6, 6 |
| `node-kill` | 66, 383 | 71, 366 | 98.9 | 525 | 1.007 | 962, 962 | 920, 912 |
| `forwarder-kill` | 83, 739 | 90, 563 | 97.7 | 1140 | 1.016 | 955, 949 | 1160, 1159 |

**Outages** ran once each on 2b36441a, with seed 86302. All audits were clean.

| case | recovered, % | live recovered, % | live delivery p99, ms | load late p99, ms | second passes owed |
|---|---|---|---|---|---|
| `live` | 98.5 | 98.5 | 282 | 12 | 0 |
| `hour` | 98.3 | 91.7 | 1,254 | 299 | 4 |
| `day` | 98.6 | 96.6 | 541 | 87 | 4 |
| `gap` | 93.6 | 93.6 | 140 | 7 | 0 |
| `rejoin` | 81.3 | 90.2 | 17,101 | 35 | 28 |
| `hour-kill` | 98.3 | 92.0 | 701 | 293 | 12 |
| `day-kill` | 98.7 | 97.8 | 1,651 | 1,212 | 0 |

The cases `fleet` and `fleet-kill`, with 27M meters, were not run. Nor were a frozen or cut-off node in a surge, growth under load, or 24 nodes.

## The baseline again

These ran in turn, with random payloads and seeds 95201 to 95203. Every audit was clean, and they agree with the manual's calm runs.

| commit | recovered, % | delivery p99 | failover | µs a report | peak MB |
|---|---|---|---|---|---|
| 96ee495 | 27.6, 27.7, 27.4 | 205, 226, 198 | 766, 971, 615 | 59.7, 60.3, 64.0 | 3,356 |
| c1d44357 | 70.0, 70.2, 69.9 | 499, 499, 496 | 385, 318, 315 | 39.6, 41.4, 36.3 | 4,488 |
