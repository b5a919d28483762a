# Three failures that were seen once (T8, H8)

**Found** by the release checks and a test of scale, whose testers were models. The last has since been repeated and mended. The others could not be shown again, so they have no test that fails.

**Late verdicts after two power cuts.** [That run](../runs/third-release-check.md#late-verdicts-after-two-power-cuts) was on separate machines, and its timetable was not kept, so its seed 2557239708 replays only the traffic. Its repeat was traced to two causes, both
[mended](../starting-after-a-power-cut.md) before 94be405, and the seed then passed twice. The same faults were now staged in the simulation of whole nodes: an empty disk, a slow one, and two power cuts 2 s apart, with starts of up to 7 s.
In 100 runs, every verdict came within 10 s of the last start. The first run's 213 late verdicts fit those causes, but also the stall of its recorder, and nothing is left that could tell which.

**Late verdicts on 24 nodes.** [That run](../twenty-four-nodes.md) took 240,000 packets a second, which one machine cannot repeat. Four simulated runs of 24 nodes, at 1,500 transmissions a second, had no late verdict. That speaks against the number of nodes as a cause, and says nothing of the load.
`TestVerdictsAreOnTimeOnTwentyFourOverloadedNodes` makes 24 simulated nodes so short of CPU that acknowledgements take 2 to 7 s. In 30 runs at 3,000 transmissions a second for 5 s, the slowest verdict took 6.3 s.
Every load machine's reports go to all shards, so late shards should have failed all eight audits, and not three. That points to those machines, or to the streams that they read.
The real load has [since been repeated](../runs/late-verdicts-on-24-nodes.md) four times, with no verdict later than 7.3 s. Narrowing one load machine's link then gave the old symptoms, while the nodes were on time. So it is no longer listed.

**A restarted node that did not answer.** Three real nodes were restarted 200 times under load, by SIGKILL and SIGTERM, and were ready each time. [The first guess](../runs/fourth-release-check.md) was that an outgoing connection had taken the node's port.
When one was given that port, the node exited with "address already in use", which fits what was seen. [Its own peers](peers-take-a-stopped-nodes-port.md) turned out to make such connections.
