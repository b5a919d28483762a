# outside-check

Tests Reweave's promises from outside. It uses only the public `api`, `client` and `frame` packages, and none of the
product's auditor. Its `plain`, `lean` and `spread` frames are written from `docs/frame.md`. `full`, `strong` and version 2 come from package `frame`.

    ./run.sh BINARY SOURCE [-seed N]       # about 2 minutes, as root
    ./with-product.sh SOURCE test .        # the encoders, and the planted violations

`run.sh` starts three nodes (`-nodes`), each in a network namespace of its own, with a private `/dev/shm`. It plays 60 s of a
storm under seeded single faults: kills, pauses, reboots, partitions, and wiped, restored and rotted disks. Its last line starts with
`PASS` or `FAIL`. It exits with 1 on a violation, and with 2 if it could not run.

It needs the source of db888d70 or later, and `ip`, `nsenter` and `nft`. `-ext4` also needs loop devices and `mkfs.ext4`.

| flag | adds |
|---|---|
| `-mix` | Splits, added, drained and replaced nodes, and backups, each with one fault in its midst. Faults are often aimed at the moment of a split. A few rounds cut the power of one node or all, slow or hang a disk, or fill one (with `-disk`) |
| `-replicas 5 -nodes 5`, `-zones 3` | Five replicas, with which `-mix` makes two faults at a time; and zones |
| `-disk 800m -ext4` | Each node has a small ext4 disk of its own, and `blackout` then loses all that was not synced |
| `-mix -wild` | The same with overlapping faults, at most one of which spoils a disk. No verdict is timed while they last |
| `-shards N`, `-serve 'FLAGS'` | The first shards, and more flags for every node, such as `--history 1m --dead-after 5s` |
| `-rtt 200ms` | That round trip between nodes, from when the load begins. It needs `/dev/net/tun` |
| `-loss 2` | With `-rtt`, so many in a hundred packets between nodes are lost |
| `-astray` | One copy of each pair has a damaged address. `unpaired` then checks that copies meet across shards and nodes (C31, C242, C244). Use it with `-even -stories 0 -pairs 0.5` |
| `-calm` | For a script of planned changes only: after the first 8 s no report may be refused, and no metric's counter may ever fall |

## The load

4,000 reports a second from 40 stations, with 60% of copies damaged. Meters and stations follow Zipf laws, and
two shards take a fifth of the traffic. The busiest meters send many frames a second; `-even` turns that off.

- Meters are `spread`, `lean`, `full`, `strong` or `plain`, with readings of 40 or 24 bytes that history can predict, but for a few bits of some.
  Some share their address and readings with another, and some skip up to 300 counters.
- Some copies are late, replayed, forged or noise.
- Half of the meters send version 2, and three stations in four pass on the received CRC. Some frames come as two copies that only a second pass can join (`-pairs`).
- Throughout, meters are imported late. Groups of four busy meters (`-stories`) go through one change after another: joins with early, late or pending keys, two joins in a row,
  removal, disabling, a corrected EUI, a wrong AppSKey, new firmware, new settings, and with `-erase` erasure. Lists have the counter 0, the present one, or none.
- `-ballast 40000` changes thousands of silent meters and their external ids at a time. That brings checkpoints and fills the archive of cold sessions.
- `-agents 2` makes the busiest stations real agents (`reweave station`), fed over UDP. The cluster's acknowledgements to them cannot be seen, so their reports must get verdicts but are not timed.
- `-backlogs` takes stations' uplinks away for up to 45 s, and stops and kills the agents.
- `-simple` keeps to what 62d01fb knows. `-reboots 0.01` makes meters use a counter again.

One reader follows both feeds and times them. A cursor reader and a named subscription run as processes that
are killed or frozen every few seconds, and so is `tail --cursors`. With `-hoard` that subscription replays nothing until the end.
A second subscription is stopped in good order again and again, and two readers with filters begin again from their cursors. A slow consumer confirms nothing, or what is `-lag` old. With `-joiners`, a new consumer
registers every few seconds, reads to the end and leaves. The accounts are polled, and delivered readings are looked up with `Explain`, `GetMeterHistory` and `FindCopies`. So are meters that have just been erased.
At the end every feed, sealed or live, is read afresh from each node, and meters' sessions are compared with the calls that were made.

## What it checks

| violation | meaning |
|---|---|
| `wrong` | A reading that no meter sent, or that was sent and delivered while its meter was removed |
| `untrue` | A verdict that is not true of its report, or changes any of its fields; a look-up that lacks a delivered reading; a consumer that outlives its removal |
| `duplicate` | A counter delivered twice, or a reading handed to a consumer twice |
| `lost` | An acknowledged report with no verdict; a clean one with no reading, unless it is alone after a jump; a record that a consumer or a node lacks; a new consumer that begins past the slow one; a verdict dropped well before `--history` |
| `incomplete` | A look-up that calls itself complete, and lacks a record of over 2 s before |
| `misdated` | A record that is dated over 1 s before its report was heard or over 2.5 s after, or is wrongly called a guess |
| `doubted` | Readings in doubt, though every holder stopped in good order |
| `unpaired` | Over 2% of the staged pairs gave no reading, though no second pass is owed |
| `late` | Over 10 s from acknowledgement to verdict, as the reader saw it. Only an outage of the majority restarts the clock: the product's stated waits do not |
| `early` | A damaged copy given up in under 4 s |
| `diverged` | Different records at one offset |
| `stale` | A node that answered before it had caught up; a read to the end that lacks a reading from before it began |
| `unanswered` | A report still not acknowledged `-drain` after the load, or a refusal with no reason or retry time |
| `exited` | A node or an agent ended by itself, or failed as it stopped |
| `disorder` | The cursor reader got a child's reading before its parent's last |
| `unerased` | An erased meter's reading or verdict, heard before the erasure and served after it |
| `hidden` | A withheld record that no erasure covers. |
| `miscounted` | Totals that differ from the feeds, accounts that fall, or kept frames that do not add up |
| `overdue` | A verdict served over 5 s past `--history`, beyond any outage |
| `refused` | With `-calm`, a refusal at an ordinary station |
| `misfiled` | A meter whose sessions are not as the calls left them |
| `failed` | A call that failed for good. If that ended the steady reader, all that it missed also counts as `lost` |

`worst_ack_gap` is the longest time in which nothing was acknowledged, and `worst_ack_wait` the longest wait of one report.
Both leave out forged frames, and the stations that are pinned to one node.

## Scripts

`-script` takes steps between semicolons. Leave every node up at the end.

    ./run.sh BINARY SOURCE -script '10s; pause 1; 3s; kill 2; start 2; 30s; resume 1; ready'

| step | does |
|---|---|
| `3s`, `ready` | Waits, or waits for `status --nodes-only` |
| `settled`; `await WORD` | Waits until no shard is splitting and the nodes are ready; waits up to 5 s for a log message that begins with the word |
| `split`, `split some`, `split 3 7` | Splits all shards, two, or those. It insists until the cluster agrees, and does not wait |
| `kill N`, `stop N`, `term N`, `start N`, `pause N`, `resume N` | To the process. `term` is `stop` without the wait, and a `kill` must follow |
| `excuse`, `excused`; `lap` | Times no verdict in between; ends the script if the load is over |
| `save` | Takes a backup in the background |
| `blackout N M ...` | Cuts the power of those nodes at once |
| `slow N 800ms`, `unplug N` | Makes each of its syncs take so long, until `slow N 0s`; cuts it off from stations and consumers too, until `heal` |
| `replicas 5`, `vouch N M`, `insist ARGS` | Those commands. The last two are repeated until they succeed |
| `losing`, `lost` | What is stored in between may be given up by `cluster accept-loss`. The list of meters is imported again at the end. Use none of `-erase`, `-joiners` and `-lag` |
| `forget N`; `leave N`, `return N` | Deletes its marks, as a reboot does; moves it to another machine, and back to the first one's marks |
| `backup N`; `restore N`, `wipe N`, `rot N` | To its data directory. The last three may name a part, such as `feeds` |
| `fill N`, `free N` | To its disk. They need `-disk 1200m` |
| `isolate N`, `deaf N`, `mute N`, `cut N M`, `heal` | Drops packets between nodes. `cut` drops those from N to M |
| `lossy N 30`, `narrow N 1400` | Until `heal`, drops so many in a hundred of its packets, or those from other nodes that are longer than that. `-mix` draws these too. Set `OUTSIDE_CHECK_MTU=1500` for packets of a real size |
| `reset N`; `thin N 300kbit`; `rtt 80ms` | Resets its connections; slows its link, until `thin N 0`; changes the round trip of `-rtt` |
| `add`, `drain N`, `replace N`, `remove N` | Changes the cluster. New nodes take the next numbers |
| `upgrade N`, `downgrade N` | Chooses the binary of its next start. They need `-earlier BINARY`, which leaves out `full`. Before d50e014, add `-simple` |
| `exceed N` | Sends it input past each stated limit, which it must refuse |
| `stall N 20` | Opens 20 readers on it that stop reading. Not after a split |
| `reread`, `reweave ARGS`, `memory N`, `files N` | Reads all readings again; runs a command; prints its memory, or its files' sizes |

This script gives up two nodes after the third has been cut off for 3 s. With `-stories 0` it shows `accepted-loss-reuses-offsets` as `diverged`:

    6s; excuse; losing; isolate 1; 3s; kill 2; kill 3; lost; heal; 2s; insist cluster accept-loss --yes; insist credential admit --all;
    wipe 2; wipe 3; start 2; start 3; insist cluster recovered --yes --force; settled; excused

## Other machines

Start a new cluster, and inject faults by any means while `load` runs.

    ./with-product.sh SOURCE build -o /some/dir/outside-check .
    outside-check load -reweave BINARY -cluster DIR -for 2m -record run.rec
    outside-check check -record run.rec -outage 40s-48s    # name the periods with no majority
    outside-check check -record run.rec -plant lost        # must fail
