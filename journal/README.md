# The journal

Each file records one design decision: the problem, the options that were tried with their numbers, the wrong guesses, and the choice.
An entry describes the code as it was when the entry was written. [The manual](../README.md#documentation) describes today's product.
The history between 6157d417 and 3315c11d was lost, though its code was not, so git lacks some of the commits that entries name.

## Frames and repair

| entry | outcome |
|---|---|
| [frame-layout](frame-layout.md) | How the bits that `lean` and `strong` have beyond the reading are divided among tag, chunk checks and checksum. |
| [codes-reading](codes-reading.md) | What the literature on error-locating codes offered, before the frame was designed. |
| [spread](spread.md) | `spread` is `lean` with its bits reordered, so that only the holder of the keys need tell the two apart. |
| [full](full.md) | `full` fills LoRa's last block with checks, and carries unusual uplinks in two more bytes. |
| [changing-profiles](changing-profiles.md) | A meter may send any profile at any time, so the operator has no order of steps to get wrong. |
| [solver](solver.md) | The solver eliminates over GF(2), with precomputed columns and rows of one word. |
| [symbol-damage](symbol-damage.md) | The exact bits on which a wrong LoRa symbol lands. |
| [counters-and-habits](counters-and-habits.md) | What was still lost after the first solver, and how much of it the same risk budget could buy. |
| [grouping](grouping.md) | Copies are grouped by bands of their content, and strays meet at a node chosen by their radio channel. |
| [reading-lengths](reading-lengths.md) | One cluster takes several lengths of reading. |
| [risk-budget](risk-budget.md) | A station may spend on tag trials only while it has spent less than is left. |
| [plain-risk](plain-risk.md) | A `plain` frame's far counter is tried only for a meter that is overdue, which brings it under the cap. |
| [budget-surplus](budget-surplus.md) | The risk budget's surplus is spent under the same cap. |
| [repairs-that-were-missed](repairs-that-were-missed.md) | What mending the missed repairs cost. |
| [frame-version-2](frame-version-2.md) | Version 2's tag proves the AppSKey. |
| [crowded-addresses](crowded-addresses.md) | How many meters may share an address. |
| [second-pass](second-pass.md) | Unexplained reports are read back from the verdict feed when keys or siblings come. |
| [demodulated-damage](demodulated-damage.md) | Damage from a receiver that others wrote, its mixes, and how a pilot estimates the share of collisions. |
| [frame-version-3](frame-version-3.md) | Where the tag and the checks go, and what that costs on the old models. |
| [decoding-collisions](decoding-collisions.md) | What the decoders gained on that damage, and why unmodified meters gained nothing. |
| [conformant-profile](conformant-profile.md) | The conformant profile's key, layout, proof and decoder, and what each change gained. |
| [risk-rules](risk-rules.md) | The finer rules of the risk budget. |
| [damaged-addresses](damaged-addresses.md) | Look-ups that allow a wrong symbol, and the bound on version 3. |
| [against-other-methods](against-other-methods.md) | Reweave beside majority votes, bit searches and splicing. |
| [a-cheaper-search](a-cheaper-search.md) | A stronger glimpse, the lobby at the leader, and what the decoder's rounds bring. |

## Repair from history

| entry | outcome |
|---|---|
| [predicting-readings](predicting-readings.md) | The predictor groups bytes by how they change, and knows no payload format. |
| [decoding-with-a-prediction](decoding-with-a-prediction.md) | How a predicted reading becomes equations, within the search's time. |
| [history-on-the-cluster](history-on-the-cluster.md) | Each meter's last readings are a table in its shard's state. |
| [sender-index](sender-index.md) | A frame with a damaged address finds its sender by an index of expected cipher text. |
| [unpredictable-overload](unpredictable-overload.md) | The work that history wasted on fleets which it cannot predict, and what was removed. |
| [backlogs](backlogs.md) | Repair at any counter. |
| [plain-refund](plain-refund.md) | A refund for damaged MICs, and its proof. |
| [plain-repair-risk](plain-repair-risk.md) | The repair of `plain` frames is paid from a seventh bucket, under the same cap. |
| [plain-search](plain-search.md) | How `plain` frames are searched, and why some goals were missed. |
| [two-buckets](two-buckets.md) | Why the sender index lost one entry in seven, and how a refill hid that. |

## The shard

| entry | outcome |
|---|---|
| [meter-table](meter-table.md) | Sessions are flat rows in chunks of huge pages. |
| [parts-of-a-shard](parts-of-a-shard.md) | The shard is split into packages that own their state, and gives the same bytes as before. |
| [dividing-a-shard](dividing-a-shard.md) | A split deals the rows out into the tables' own memory, after the leader has put each kept frame's side in the log. |
| [registry](registry.md) | A meter is listed in a home shard that its EUI chooses, which orders its changes of keys. |
| [gaps-and-digests](gaps-and-digests.md) | Open counters are kept in pages of 128, and digests tell a repeat from a reused counter. |
| [twins-and-tombstones](twins-and-tombstones.md) | Two meters may not share an address and key, and an ended session leaves a tombstone on disk. |
| [late-keys](late-keys.md) | Frames that come before their keys are kept in a third feed. |
| [kept-frames-that-were-never-found](kept-frames-that-were-never-found.md) | A crowded address is read in pages, and the background search is paid for while the risk budget allows. |
| [counters-and-kept-frames](counters-and-kept-frames.md) | An address and key have one set of counters, and a kept frame leaves only with a reading or by expiry. |
| [wrong-app-keys](wrong-app-keys.md) | Each reading names its AppSKey, random payloads are noticed, and corrections stay outside the feeds. |
| [following-joins](following-joins.md) | A join's keys are registered as a pending session. |
| [expected-readings](expected-readings.md) | A shard knows when each meter with an interval was last heard, and works out what it owes when asked. |
| [accounts](accounts.md) | Rescued and lost readings are counted in the replicated state. |
| [a-new-leaders-clock](a-new-leaders-clock.md) | A new leader runs the shard's clock on from the moment at which its log last grew. |
| [fourth-level](fourth-level.md) | What the fourth level of formats changed, and why its fixes share one level. |
| [one-retry-queue](one-retry-queue.md) | Kept frames are retried from one queue, with a job for each address. |
| [cold-sessions](cold-sessions.md) | Sessions go cold on disk, and no timer ends them. |
| [proved-verdicts](proved-verdicts.md) | A verdict claims only what is proved, and no time of day closes a counter. |
| [open-first-imports](open-first-imports.md) | A first import closes counters only for a handover. |
| [preludes](preludes.md) | The open counters below a first reading take only a mark in the row. |
| [gaps-that-follow-the-traffic](gaps-that-follow-the-traffic.md) | The table of open counters grows with a fleet that sends often. |
| [arrears](arrears.md) | `missing` stays exact across a change of interval, and `rescued` gets a bound. |

## Replication and failures

| entry | outcome |
|---|---|
| [rejoin](rejoin.md) | After a start, a replica's vote counts only in a unanimous election, since its disk may be old. |
| [marks](marks.md) | A mark in shared memory tells a restart from a restored disk. |
| [rosters](rosters.md) | A mark counts only beside a witness that knows of no later life of its node. |
| [demotion](demotion.md) | Why three nodes cannot avoid every wait, and why an absent voter keeps its vote as long as its mark lasts. |
| [blank-votes](blank-votes.md) | A replica that remembers nothing is promoted only once it has a committed floor. |
| [failover](failover.md) | Reports go round a cut link, and a deaf or slow node gives up its work. |
| [late-nodes](late-nodes.md) | A group's timeout counts only if the whole node is silent. |
| [one-verdict](one-verdict.md) | A node has one verdict on each peer, the heir is elected first, and stations keep a standby link. |
| [slow-disks](slow-disks.md) | Keeping the deadline when the majority needs a slow disk, and bounding the log by its time to replay. |
| [slack](slack.md) | Where two seconds of slack in the deadline were found. |
| [starting-after-a-power-cut](starting-after-a-power-cut.md) | Stations wait until a starting node's shards have leaders. |
| [sharing-a-replay](sharing-a-replay.md) | After a power cut the nodes vote at once and replay different groups first, and every log is bounded by the time to read it. |
| [gaps-in-a-log](gaps-in-a-log.md) | A follower that is far behind skips what it missed when commits wait for it, and gets a snapshot afterwards. |
| [full-and-blocked-replicas](full-and-blocked-replicas.md) | A full replica asks the others what it may trim, and has a spare file for rewrites. |
| [offsets-after-loss](offsets-after-loss.md) | After an accepted loss, offsets jump past the lost ones. |
| [splitting-a-group](splitting-a-group.md) | A split is one entry of the parent's log. The children run from memory at once, and the parent keeps what could build them again. |
| [a-lost-zone](a-lost-zone.md) | A zone's nodes are judged together when it is lost, and when it returns. |
| [placement](placement.md) | Replicas are placed by a pure function that spans zones and moves little. |
| [checkpoints-wait-for-backing](checkpoints-wait-for-backing.md) | No checkpoint passes an entry that too few replicas can apply. |
| [named-histories](named-histories.md) | An accepted loss gives up nodes, and a cursor carries the name of its history. |
| [shut-until-told](shut-until-told.md) | After a restore or an accepted loss, the cluster waits for its operator. |
| [two-bad-disks](two-bad-disks.md) | The proof and the model for five voters. |
| [five-replicas-and-keepers](five-replicas-and-keepers.md) | The quorum package, and what each feature still needs. |
| [five-replicas](five-replicas.md) | Sizes, zones, and what had assumed three voters. |
| [three-sites](three-sites.md) | What failed across sites, and why there is no synchronous archive. |
| [keepers](keepers.md) | Every replica still applies, since a survivor must be able to lead every shard. |
| [order-of-changes](order-of-changes.md) | The order of a group's changes, and why none has less margin than the layouts before and after it. |
| [dated-erasures](dated-erasures.md) | An erasure's times and keys are stored once, and one function decides by them. |
| [which-app-key](which-app-key.md) | A frame that cannot show its AppSKey waits until the operator says when that changed. |
| [who-may-vote](who-may-vote.md) | Why no stale disk or process elects a leader after a growth or a thaw, and where no rule can help. |
| [work-follows-pace](work-follows-pace.md) | One measure of a node's pace, how work moves by it, and two policies compared. |
| [measuring-speed](measuring-speed.md) | A processor is judged by what it offers, and not by its queue. |
| [replication-in-detail](replication-in-detail.md) | The rules for histories, lost peers, gaps and splits, which the manual sums up. |

## Storage and formats

| entry | outcome |
|---|---|
| [log-store](log-store.md) | All groups share one log of their own design, after Pebble was measured for it. |
| [ages-of-history](ages-of-history.md) | History ages on the shard's own clock, and leaves the disk at any rate of traffic. |
| [stalled-consumers](stalled-consumers.md) | All of a node's streams share one budget of memory. |
| [feed-store](feed-store.md) | Feeds are blocks of one size, the same on every replica. |
| [bytes-on-disk](bytes-on-disk.md) | Feeds are compressed a megabyte at a time. |
| [mending-feeds](mending-feeds.md) | A damaged feed fetches only its bad blocks from a peer. |
| [index-by-meter](index-by-meter.md) | A Bloom filter in each pack finds one meter's records. |
| [pebble-for-shards](pebble-for-shards.md) | Pebble lost to the shard's own stores for kept frames, tombstones, the directory and the index. |
| [backup](backup.md) | A backup is each shard's snapshot. |
| [scheduled-backups](scheduled-backups.md) | Who encrypts a backup, how erasures are recorded, and when backups expire. |
| [backup-key](backup-key.md) | Why only the authority gives the backups a key, and is sealed to no other. |
| [resend](resend.md) | Stations send again what a backup lacks. |
| [erasing-a-meter](erasing-a-meter.md) | An erased meter's records are withheld until they age out, and a backup holds no confirmed reading. |
| [erasure-epochs](erasure-epochs.md) | All shards number erasures alike, so no clock decides which of them a searched report precedes. |
| [keys-on-disk](keys-on-disk.md) | The log, checkpoints and tables are encrypted under a key in the node's credential. |
| [frozen-formats](frozen-formats.md) | Golden files hold each release to what earlier ones stored. |
| [upgrade-levels](upgrade-levels.md) | New rules begin at one entry of the log, once the operator has made the upgrade final. |
| [deletions](deletions.md) | What makes each deletion safe. |
| [table-of-levels](table-of-levels.md) | One table has the levels, and code asks for a rule by its name. |
| [leaving-old-levels](leaving-old-levels.md) | A cluster goes to the last release's level by itself, and keeps its way back. |
| [shelved-logs](shelved-logs.md) | A replica keeps the log whose checkpoint is missing, and scrubs its saved state. |
| [old-levels-leave](old-levels-leave.md) | Levels 1 to 5 left the program, and release 0.7 is the migration of older data. |

## Overload

| entry | outcome |
|---|---|
| [losing-a-node-in-a-surge](losing-a-node-in-a-surge.md) | Where the milliseconds of a failover go at 90,000 packets a second, and what shortened them. |
| [whole-transmissions](whole-transmissions.md) | In a lasting overload the nodes close some of the stations' lots, and take the other transmissions whole. |
| [one-overload-controller](one-overload-controller.md) | One pure function sets the limit, a level and the search's share, in place of the rules in the four entries below. |
| [admission](admission.md) | The limit on reports in flight is a time's worth of recent throughput, after two collapses. |
| [level-past-the-limit](level-past-the-limit.md) | Why throughput swung past the limit, and the lot by which stations choose what to send. |
| [search-in-overload](search-in-overload.md) | Cheap searches are a better use of a core than further reports. |
| [a-storms-searches](a-storms-searches.md) | Which searches a storm can afford, and in what order. |
| [storms](storms.md) | Carrying three times the worst storm. |
| [credit-and-invitations](credit-and-invitations.md) | A shard's answers are its credit, and refused reports are invited back. |
| [handshakes-after-a-restart](handshakes-after-a-restart.md) | Why restarted nodes never met under dialling stations. |
| [after-an-overload](after-an-overload.md) | The restless meter, why throughput falls after an overload, and the budget of spare time. |
| [one-budget](one-budget.md) | One budget for all work that can wait. |
| [live-reports-first](live-reports-first.md) | A backlog that fills the cores, and where its time goes. |

## Cost and scale

| entry | outcome |
|---|---|
| [pulse-and-transport](pulse-and-transport.md) | Nodes work in pulses, and stations speak a framed protocol in place of gRPC. |
| [a-pulse-that-follows-the-load](a-pulse-that-follows-the-load.md) | The pulse's length and the number of threads follow the load, and the roofline of what is left. |
| [aes-on-the-stack](aes-on-the-stack.md) | AES has assembly again, so that a key makes no garbage. |
| [rounds](rounds.md) | Groups run in rounds, and not each on its own goroutine. |
| [parts-of-a-node](parts-of-a-node.md) | The node was divided into parts that a simulation can run. |
| [cost-of-a-report](cost-of-a-report.md) | What a report costs from its leader to its consumer, and checkpoints of changed rows. |
| [applying-an-entry](applying-an-entry.md) | What each change to writing and applying an entry gained, and why prefetching gained nothing. |
| [single-cache-misses](single-cache-misses.md) | Why small tables cost more than large ones, why a sudden load was refused, and the roofline of what is left. |
| [a-flat-profile](a-flat-profile.md) | What was left to save once no stage stood out. |
| [where-the-time-goes](where-the-time-goes.md) | Each phase of the main job against the hardware's limit, and what gives way past the cluster's. |
| [winning-back-cpu](winning-back-cpu.md) | Winning back the CPU that history and packed feeds had cost. |
| [scaling-out](scaling-out.md) | The first runs on 24 nodes. |
| [ten-times-fernmoor](ten-times-fernmoor.md) | 270M meters on 12 nodes, with history. |
| [twenty-four-nodes](twenty-four-nodes.md) | Lists of wanted copies and fewer writes shorten the waits on 24 nodes, whose cost still misses its target. |
| [idle-traffic](idle-traffic.md) | An idle node sends a quarter fewer packets, which still grow with the square of the nodes. |
| [tools-at-27-million](tools-at-27-million.md) | Every command and forwarder was timed, and `tail --meter` and `meters export` were mended. |
| [tools-at-ten-times](tools-at-ten-times.md) | Which tools grow faster than their input. |
| [cheap-damaged-copies](cheap-damaged-copies.md) | The glimpse, and vector kernels. |
| [short-rows](short-rows.md) | Rings and ledgers in short forms. |
| [packed-rows](packed-rows.md) | Traces and listings lie in memory without their shared bits. |
| [the-cost-of-the-new-features](the-cost-of-the-new-features.md) | Garbage had made the main job dearer again, and was halved. |
| [answers-and-the-pulse](answers-and-the-pulse.md) | Stations keep step with the pulse. |
| [priced-searches](priced-searches.md) | Searches pay their way in finds, a key stream sifts an address's meters, and noise waits in a lobby. |
| [wanted-by-a-cover](wanted-by-a-cover.md) | Lists of wanted copies go to nodes that cover all shards. |
| [a-cheaper-apply](a-cheaper-apply.md) | The index is kept within `Apply`. There is no second path for usual readings, and a leader does not pack for its followers. |
| [the-followers-work](the-followers-work.md) | Where the state's time and memory go, and what sparing the followers could gain. |
| [what-a-pulse-costs](what-a-pulse-costs.md) | Where a normal day's CPU goes, and what each change to moving bytes gained. |
| [a-pulse-for-many-nodes](a-pulse-for-many-nodes.md) | What grows with a cluster, and the longer pulse. |
| [the-search-under-pressure](the-search-under-pressure.md) | What the leader and the search still cost, and what stands in the way of less. |
| [a-cheaper-plain-search](a-cheaper-plain-search.md) | A glance and a price for `plain` frames, and a faster blind search. |
| [the-last-point](the-last-point.md) | What version 3 and `conformant` still miss, and their bounds. |
| [room](room.md) | Why a full node gives work to peers with room, whatever its speed. |
| [second-passes-at-scale](second-passes-at-scale.md) | Why second passes waited on 24 machines. |
| [a-cold-apply](a-cold-apply.md) | What each change to `Apply`, traces and fits gains, and why the accounts stay replicated. |
| [a-faster-import](a-faster-import.md) | Where an import's time and bytes went. |
| [fewer-threads-and-receipts](fewer-threads-and-receipts.md) | What moving and storing bytes costs, and why receipts still go in every pulse. |

## Stations, consumers and outside systems

| entry | outcome |
|---|---|
| [following-splits](following-splits.md) | A sealed shard's last batch names its children, and the client goes on there. A new cluster has four shards a node. |
| [station-client](station-client.md) | How a station's client finds another node within a second. |
| [station-spool](station-spool.md) | The spool writes at once, and syncs only what lingers. |
| [agent-outages](agent-outages.md) | The agent offers a report first and writes it on another goroutine, so a stalled disk stops nothing. |
| [downlink-path](downlink-path.md) | How the network server gets each frame once, and its answer reaches the meter. |
| [subscriptions](subscriptions.md) | A subscription commits its position before it sends, and lists what is in doubt. |
| [forwarders](forwarders.md) | How each forwarder carries 30,000 readings a second, and MQTT's pace. |
| [kafka-and-partitions](kafka-and-partitions.md) | Kafka's cursors are a compacted topic, and PostgreSQL's rows go to any partition that covers them. |
| [mixed-keys](mixed-keys.md) | The cluster refuses a pair of keys of which only one has changed. |
| [meter-lists](meter-lists.md) | A doubtful row of a meter list is refused, and not guessed at. |
| [external-ids](external-ids.md) | External ids lie in the cold archive. |
| [no-app-s-key](no-app-s-key.md) | A stand-in serves for an AppSKey that is not held. |
| [uncertain-times](uncertain-times.md) | A report says when its time is a guess. |
| [a-window-that-follows-the-path](a-window-that-follows-the-path.md) | One forwarder was held back by a fixed window, which now follows the round trip and the server's rate. |
| [link-to-a-network-server](link-to-a-network-server.md) | The link to a network server acts on answers, and not on silence. |
| [partial-failures-in-sync](partial-failures-in-sync.md) | `sync` misses no device, and one part's failure stops no other. |
| [tail-reads-back](tail-reads-back.md) | `tail` leaves out the lines that a killed run printed. |
| [mqtt-proof-and-fencing](mqtt-proof-and-fencing.md) | The forwarder tests a broker's queues, and its client ids fence a predecessor. |
| [kafka-partial-losses](kafka-partial-losses.md) | Marks and anchors mend a transaction that Kafka has lost in part. |
| [postgres-owners-and-jobs](postgres-owners-and-jobs.md) | The forwarder works with an owner's settings, and loading jobs go by offsets. |
| [answers-in-time](answers-in-time.md) | A frame goes to the network server as soon as it verifies. |
| [late-downlinks](late-downlinks.md) | How the agent knows of a late answer. |
| [counting-retries](counting-retries.md) | A repeat is told from a late copy by its channel and station. |
| [standbys](standbys.md) | How forwarders see each other. |
| [http-and-evidence](http-and-evidence.md) | What an HTTP answer proves, and where a reading's evidence is kept. |
| [a-days-spool](a-days-spool.md) | A spool that holds a day. |
| [shared-agent](shared-agent.md) | One agent serves many gateways. |
| [pacing-backlogs](pacing-backlogs.md) | The cluster gives stations turns. |
| [a-pace-for-the-network-server](a-pace-for-the-network-server.md) | A network server gets frames at a fixed pace, and a spool at what is spare. |
| [one-sender-of-late-frames](one-sender-of-late-frames.md) | The forwarder owns every frame that a network server has missed. |
| [270m-meters](270m-meters.md) | Twenty-four nodes carry 270M meters but miss the limit on receipts, and sixteen did not carry them. |
| [the-layout](the-layout.md) | Which package and type owns what, and how each move was checked. |
| [where-to-send-a-crew](where-to-send-a-crew.md) | Each gateway is judged against the median one, and no acknowledgement silences a loss for good. |
| [a-bridge-to-basics-station](a-bridge-to-basics-station.md) | A server allows a gateway one connection, so a bridge holds it for the agent and the forwarder. |
| [labels-with-readings](labels-with-readings.md) | Where external ids and tags join the readings. |

## Operators

| entry | outcome |
|---|---|
| [status-verdicts](status-verdicts.md) | What `status` may call healthy, and which advice it gives. |
| [alerts](alerts.md) | Every node runs the same judgement as `status`, and exports the result. |
| [metrics-of-shared-totals](metrics-of-shared-totals.md) | Only a shard's leader exports the growth of its totals. |
| [dashboard-viewer](dashboard-viewer.md) | The dashboard is a viewer on the operator's machine. |
| [dashboard-in-use](dashboard-in-use.md) | What trials in a browser changed in the dashboard. |
| [shadow-pilot](shadow-pilot.md) | The pilot estimates the gain from the damage that `plain` copies show. |
| [credentials](credentials.md) | Each holder has one file, and no holder needs a right clock. |
| [barred-nodes](barred-nodes.md) | Clients weigh the nodes' word on which nodes are barred. |
| [overdue-by-intervals](overdue-by-intervals.md) | Overdue readings come from the meters' intervals alone. |
| [true-answers](true-answers.md) | What `status`, histories and reports claimed without knowing it. |
| [meters-read](meters-read.md) | The share of meters read, and why recovered and rescued differed. |

## Testing and measuring

| entry | outcome |
|---|---|
| [audit](audit.md) | The audit runs online, and keeps fingerprints. |
| [fault-tests](fault-tests.md) | The fault tests know only the API and the docs. |
| [simulating-clusters](simulating-clusters.md) | Whole nodes run under a seeded scheduler. |
| [harsher-simulation](harsher-simulation.md) | Meters take random steps, a model says what is owed, and planted bugs show what that finds. |
| [many-seeds](many-seeds.md) | The causes of a large batch's failures, the faults that erasures showed, and how many fresh bugs the runs catch. |
| [tests-seen-failing](tests-seen-failing.md) | Each fix whose test had never failed was taken out again, and one test proved too weak. |
| [simulated-fleet](simulated-fleet.md) | A fleet and its log are worked out from a seed, and not stored. |
| [simulated-payloads](simulated-payloads.md) | How simulated readings follow one another. |
| [scoring-history](scoring-history.md) | `sim score` runs real leaders and a real pool on a virtual clock. |
| [held-out-damage](held-out-damage.md) | One damage model was kept from the solver, to test for tuning. |
| [fair-rivals](fair-rivals.md) | How the rival methods were made as strong as their papers allow. |
| [jetstream-comparison](jetstream-comparison.md) | How the comparison with NATS JetStream was made fair. |
| [load-generator](load-generator.md) | The load is open-loop, through the public client, with every answer checked. |
| [reusing-a-registered-fleet](reusing-a-registered-fleet.md) | Many runs can use one registered fleet. |
| [ci-time](ci-time.md) | Steps run side by side, planted bugs share one build, and the race detector skips long arithmetic. |
| [fault-tests-time](fault-tests-time.md) | Each fault test has a process of its own, and starts when there are cores for what it costs. |
| [final-review](final-review.md) | What a fresh reading of the first server found. |
| [chance-failures](chance-failures.md) | Two fault tests did not provide the conditions that they stated. |
| [narrower-excuses](narrower-excuses.md) | What the simulation no longer forgives, and what it still does. |
| [cheap-load](cheap-load.md) | The player encodes before the load and audits after it, and can crowd its addresses. |

## Records of runs

| entry | outcome |
|---|---|
| [baseline](runs/baseline.md) | The first whole system, 96ee495, against which later ones are measured. |
| [unmodified-fleet](runs/unmodified-fleet.md) | 27 million unmodified meters on three nodes. |
| [five-replicas-and-sites](runs/five-replicas-and-sites.md) | Five replicas in the simulations, and across sites. |
| [earlier-figures](runs/earlier-figures.md) | Figures from early commits that were not measured again. |
| [separate-machines](runs/separate-machines.md) | The first checks on separate machines. |
| [thirty-minutes](runs/thirty-minutes.md) | Thirty minutes at Fernmoor's load, and pulses that follow one node's clock. |
| [against-the-second-release](runs/against-the-second-release.md) | Every run against 62d01fb. |
| [the-last-measurements](runs/the-last-measurements.md) | The last measurements of d50e014. |
| [third-release-check](runs/third-release-check.md) | The independent check of d50e014, from what its clients saw. |
| [fourth-release-check](runs/fourth-release-check.md) | Every promise, and the independent check of it on separate machines. |
| [fifth-release-check](runs/fifth-release-check.md) | That check again, with splits. It found that a split starved `plain` frames, so children are now topped up. |
| [the-main-job-compared](runs/the-main-job-compared.md) | Against d50e014, the main job takes a fifth less CPU and fails over in half the time, with the same recovery. |
| [cost-of-the-fixes](runs/cost-of-the-fixes.md) | What the fixes of level 4 cost the main job. |
| [seeds-after-the-fixes](runs/seeds-after-the-fixes.md) | New seeds after those fixes. |
| [changed-tests](runs/changed-tests.md) | The tests that were changed with those fixes, and who checked them. |
| [starved-cores](runs/starved-cores.md) | Deep backlogs and second passes, on nodes with a fraction of a core. |
| [cold-sessions](runs/check-of-cold-sessions.md), [counters-and-figures](runs/check-of-counters-and-figures.md), [edges](runs/check-of-edges.md), [frame](runs/check-of-frame.md), [late-reports](runs/check-of-late-reports.md), [named-histories](runs/check-of-named-histories.md), [replication](runs/check-of-replication.md), [second-pass](runs/check-of-second-pass.md), [upgrade-and-answers](runs/check-of-upgrade-and-answers.md), [finds](runs/check-of-finds.md), [forwarders](runs/check-of-forwarders.md), [spool](runs/check-of-the-spool.md), [resend](runs/check-of-resend.md), [scheduled-backups](runs/check-of-scheduled-backups.md), [five](runs/check-of-five.md), [desk](runs/check-of-desk.md), [packed-rows](runs/check-of-packed-rows.md), [http-evidence-and-retries](runs/check-of-http-evidence-and-retries.md), [plain-repair](runs/check-of-plain-repair.md), [plain-risk](runs/check-of-plain-risk.md), [repair](runs/check-of-repair.md), [replicated-core](runs/check-of-replicated-core.md), [shared-agent](runs/check-of-the-shared-agent.md), [last-fixes](runs/check-of-the-last-fixes.md), [late-changes](runs/check-of-the-late-changes.md), [report-times](runs/check-of-report-times.md), [readiness-and-status](runs/check-of-readiness-and-status.md), [erasures-and-floods](runs/check-of-erasures-and-floods.md), [far-searches](runs/check-of-far-searches.md), [window-and-passes](runs/check-of-window-and-passes.md), [disks-and-backlogs](runs/check-of-disks-and-backlogs.md), [lines](runs/check-of-the-lines.md), [appeals](runs/check-of-appeals.md) | Independent attempts to break each part of level 5, with checks of the tests that it changed. |
| [level-5-against-level-4](runs/level-5-against-level-4.md) | What the fixes of level 5 cost the main job. |
| [main-job-after-the-glimpse](runs/main-job-after-the-glimpse.md) | The main job once damaged copies had been made cheap. |
| [known-bugs-of-0.5](runs/known-bugs-of-0.5.md) | What became of each known bug of that release. |
| [sixth-release-check](runs/sixth-release-check.md), [of-edges](runs/sixth-release-check-of-edges.md) | Every promise of release 0.6, and the independent check of it. |
| [seventh-release-check](runs/seventh-release-check.md) | That check again, with a program that is kept. It found two ways past an erasure. |
| [eighth-release-check](runs/eighth-release-check.md) | The last check of release 0.7. Its simulations found a loss that one of the fixes had caused. |
| [seeds-of-release-0.6](runs/seeds-of-release-0.6.md) | New seeds of both simulations, and what they found. |
| [more-seeds-of-release-0.6](runs/more-seeds-of-release-0.6.md) | Further seeds of the whole-node simulation, and the cause of each failure. |
| [upgrade-to-level-5](runs/upgrade-to-level-5.md) | The upgrade from 0.5, and every release's data. |
| [thirty-minutes-with-faults](runs/thirty-minutes-with-faults.md) | A mixed fleet of 27 million meters, for half an hour. |
| [load-after-an-import](runs/load-after-an-import.md) | Five runs meet no refusals while the index of 27 million senders is filled. Release 0.5 meets them in two of three. |
| [disaster-at-27-million](runs/disaster-at-27-million.md) | Every disk is lost, and no reading. |
| [growth-on-twelve-machines](runs/growth-on-twelve-machines.md) | 270 million meters on separate machines. |
| [late-verdicts-on-24-nodes](runs/late-verdicts-on-24-nodes.md) | Verdicts are on time at 240,000 packets a second, and only seem late behind a full link. |
| [manual-of-release-0.6](runs/manual-of-release-0.6.md) | The manual against the program, and the figures that were scored again or cut. |
| [check-of-ci-and-the-manual](runs/check-of-ci-and-the-manual.md) | Deliberate failures in the faster CI. A step in the background could be lost. |
| [outages-traced](runs/outages-traced.md) | Outages with a node killed during the drain, and the readings that a rejoin and a drain used to lose. |
| [answers-on-three-seeds](runs/answers-on-three-seeds.md) | The transmissions that are saved, and `report` against the truth. |
| [answers-and-outages-at-27-million](runs/answers-and-outages-at-27-million.md) | Answers, backlogs and the disk on a quiet machine, and why one forwarder was too few. |
| [figures-of-release-0.6](runs/figures-of-release-0.6.md) | Every run behind the manual's figures. |
| [cost-of-the-fixes-0.7](runs/cost-of-the-fixes-0.7.md) | The main job with a million meters, in turn with release 0.6. |
| [testers](runs/testers) | What three testers found in release 0.6, what held, and their leads. |
| [excuses-in-the-tests-0.7](runs/excuses-in-the-tests-0.7.md) | What the tests let pass, and which of those allowances were narrowed. |
| [contradictions-in-the-manual-0.7](runs/contradictions-in-the-manual-0.7.md) | Where two pages disagreed, and which of them the code bears out. |
| `runs/check-of-*-0.7.md` | Other testers' checks of the fixes in release 0.7, and of the tests that changed. |
| [check-of-changed-tests-0.8](runs/check-of-changed-tests-0.8.md) | A model's check of each test that was changed for 0.8, and of the shortened pages. |
| [testers/changes-0.8](runs/testers/changes-0.8.md) | What a tester, a model, found in the changes since 0.7, and what held. |
| [fine-print-of-formats-and-history](runs/fine-print-of-formats-and-history.md) | Finer rules of formats and history. |
| [fine-print-of-forwarders-and-meters](runs/fine-print-of-forwarders-and-meters.md) | Finer rules of forwarders and meters. |
| [check-of-speed-and-features-0.8](runs/check-of-speed-and-features-0.8.md) | A check of the tests and pages that the speed work and the features changed. |
| [finds-of-release-0.8](runs/finds-of-release-0.8.md) | The testers' scripts, run on the way to 0.8. |
| [third-tester-0.8](runs/third-tester-0.8.md) | A third outside test of 0.8: five finds, and 21 records under faults. |
| [check-of-the-layout-and-level-7](runs/check-of-the-layout-and-level-7.md) | A model's reading of the page on architecture, the changed tests, the new switches and five fixes. |
| [speed-and-features-0.8](runs/testers/speed-and-features-0.8.md) | What a tester, a model, found in the speed work and the features of 0.8, and what held. |

## Bugs

[bugs/](bugs) has a file for each bug, under its name. It says who found the bug, how it showed, its cause, its fix and its test. [The manual](../docs/known-issues.md) lists those that are still open.
