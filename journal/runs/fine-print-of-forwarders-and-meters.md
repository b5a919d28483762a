# Fine print that left the manual

The pages on forwarders, meters and reports were cut by a third. These rules still hold, but few operators meet them. They stand here as the manual had them, without its links.

## Forwarders

- A takeover leaves no more readings in doubt than a kill does, and `reweave status` lists each name's forwarders. A standby takes over only while it hears most of the nodes, and takes up to 1.5 s longer while a shard has no leader.
- It logs in to its target as it begins to wait, unless that could cut off the active forwarder. A Kafka standby needs about 50 round trips to its brokers, so distant ones make it late.
- An MQTT standby tests the broker in 300 round trips. If one takes over 3 ms, set `max_inflight_messages 256`, which leaves about 70.
- Only two forwarders send readings in doubt by themselves. One is that to a receiver that discards repeats. The other is that to a network server, which sends what a killed or stopped forwarder had not tried. Those stay in doubt.
- Shares divide the rate among them, and a replay takes a quarter of it on top. A station's backlog gives way to its gateway's live readings.
- To see that the server is up, the forwarder sends empty datagrams five times a second, as the gateway `0252455745415645` and as up to 16 real ones. The server may log the first as unknown, and show the others as connected. A first start waits for an answer.
- An agent of release 0.7 does not say whether the server answered it. The forwarder confirms its frame only if that is fresh and the server has been answering since, and otherwise sends it again.
- While a meter keeps its address, its readings are published in order, also across a takeover. The forwarder has a connection for each shard that the cluster began with, under a fixed client id, so the broker cuts off an earlier forwarder. It makes do with fewer if the broker demands that.
- A broker may be slow. The forwarder hangs up only after 2 minutes without an acknowledgement, or 20 s without an answer to its pings.
- A refusal with the reason 0x80 or 0x83 may be partial, as when one of RabbitMQ's queues is full. That reading is in doubt, and the forwarder tries one every few seconds until the broker takes it.
- A forwarder that is stopping waits up to 15 s for the next count, and so does a replay. In case it is killed first, it keeps a note of its uncounted readings in retained messages under `reweave/probe/uncounted/`, and the next run checks the count for it.
- If the broker has restarted meanwhile, or no longer retains its count, the next run logs those readings' spans as an error, and goes on. Mosquitto 2.0.11 retains the count for only a minute.
- A firewall or a framework may turn down a large batch with any status. So a batch that is larger than any that was taken goes alone. If it is refused, and its first half is then taken, or if it ends in doubt, the forwarder keeps to the smaller size.
- It tries a larger one again after a hundred times as many readings, and waits twice as long after each further refusal.
- Only readings in doubt can come late. They come from `--replay`, or in a request whose last bytes were already leaving when its forwarder froze or was cut off.
- A forwarder that has heard no node for a second or two finishes no other request until it knows that it has not been replaced.
- After a start, or a failure other than a request to wait, the forwarder posts a single reading. Batches then double, up to 1,000 readings, while they are answered within 10 s. A reading that may have left the cluster 5 s ago is checked for erasure before the last bytes of its request go. A request that is held up after that cannot be recalled, so have the receiver refuse an old `webhook-timestamp`, as the libraries do after 5 minutes.
- A reading that may have left the cluster 5 s ago is checked for erasure before it is inserted, and again just before the commit. Your deferred triggers and constraints run before that last check. A `COMMIT` that is held up after it, as by a synchronous standby that is away, cannot be recalled.
- If one of two forwarders freezes in a transaction, the other goes on after 10 to 15 s, or within 5 s if it is a standby. It may have to end the frozen one's session, so have both log in as the same role. libpq's settings, variables and files work as they do for `psql`, and so does PgBouncer. The forwarder tries hosts in their order, and refuses GSSAPI, OAuth, SCRAM keys, abstract sockets, `TRUSTED CERTIFICATE` roots, and client keys that are encrypted with PBES1 or SHA-512. Put the password of a client's key in `PGSSLPASSWORD`.
- If a password has characters such as `²`, or ends in a blank in that file, the database may log up to three refused logins at each start, while the forwarder finds the spelling that it takes.
- In those modes, each new connection heeds the lists of revoked certificates in `sslcrl`, `sslcrldir`, `PGSSLCRL`, `PGSSLCRLDIR` or `~/.postgresql/root.crl`.
- If you have any, every authority in the database's chain needs a current one in PEM form, or readings wait. With `sslrootcert=system` none needs one, and an empty `~/.postgresql/root.crl` counts as none.
- The forwarder needs `pg_class`, `pg_attribute`, `pg_namespace`, `pg_inherits`, `pg_constraint`, `pg_rewrite`, `pg_depend` and the usual functions. If the database's owner has closed one, readings wait, and the log gives the `GRANT` to run. It can do without these:
- It gives a transaction 30 s, and then more with each attempt, up to 4 minutes.
- Rows that are stored again after a failover get a later value. And unless a query runs under `REPEATABLE READ`, it can overlook a partition that is added while it is being planned.
- It names the partition `TABLE_YYMMDD`, and adds `_2`, `_3` and so on if the name is taken. The partition gets the table's owner and tablespace, if the rights allow that. The forwarder never touches a detached table.
- If today's partition is named `TABLE_YYMMDD`, a forwarder that has run for 5 minutes makes tomorrow's in the last 15 minutes of the day.
- If a view is in the table's place, the partitions go to the partitioned table behind it, in that table's schema. If the view reads several partitioned tables, you must make them yourself.
- It then goes on after the last row that the table has of each shard, skips only what the cluster no longer has, and logs each gap. If you had deleted a shard's latest rows yourself, it stores them again. A table with no rows at all counts as new.
- A forwarder stores nothing in tables that are new to it while `pg_restore` is connected to the database, unless its sessions have all been idle for 15 s, as when a pooler keeps one open. To see that of another role's sessions, the forwarder's role needs `pg_read_all_stats`.
- It looks for `pg_restore` after each restart of the server too, and tables in another instance, or that a dump has just brought, are then new to it.
- A forwarder that was storing readings before also waits until the table has its triggers, rules and policies again, including any that were dropped in the minute before. If the dump lacks one of those, add it or restart the forwarder.
- The brokers' `transaction.max.timeout.ms` must allow 30 s. After timeouts the forwarder asks for up to 4 minutes, and for less if they refuse that.
- The forwarder asks for small segments in the cursor topic, because they make its starts quicker. If a managed broker forbids that, it takes larger ones. If the broker refuses a topic for any other reason, the error names the topic and quotes the broker.
- Without `pg_stat_activity` it cannot look for `pg_restore`. Without `pg_trigger` or `pg_policy` it must be restarted after its tables have been made again. Without `pg_locks` it cannot end a frozen session or finish a `DETACH`, and without `pg_tablespace` it leaves a partition's tablespace to the database.

## Meters

- a spreadsheet may have rounded its EUI, or turned an address such as `26011E03` into `26011000`. Write `0x` before a value that is right, unless its row has the `session` from `meters export`. This check goes by the whole column, so do not paste a sheet's rows into a list that was kept as text.
- It lowers a counter that was over 128 too high, unless a reading has borne that out. The counter 0 lowers nothing, and nor does `sync`.
- A shard holds 4,096 combinations of type, lengths and interval. An import that brings more stops part way, but a list with many meters for each is taken even then.
- Stations learn new lengths from the running cluster. It takes 32, since each costs memory. When it needs room, those that no live session has stop counting, though their frames are still repaired. Registered meters may be given eight more, so that a wrong list can be corrected.
- A call with two such twins, or with over 1,024 sessions of one EUI or at one address, changes nothing. A removed meter may return to its address until 1,024 are there, or 61,440 divided by the number of shards.
- `meters show` lists a session for 72 hours after its end, or seven days after its removal if it has unused counters.
- A report that was heard before the command is erased however late it arrives, if the nodes' times of day agree, or just one is ahead. One whose time is a guess counts as earlier, unless the meter has since delivered a lower counter.
- If its keys have passed to another meter, the frames since then are spared. So a call that passes keys on needs every shard to answer, and 100,000 succeed in three days. The known issues have the exceptions.
- **A `plain` frame, or one of version 1, is delivered as garbage under a wrong AppSKey.** `status` names the meters whose payloads look random, unlike the others of their `type`. That takes four readings of 40 bytes, and up to six days in a fleet of 27 million. Payloads of under four bytes are not judged. It names none if over two thirds of a type look random, so give meters that encrypt twice a type of their own, unless a clear header keeps a byte constant.
- A damaged frame is kept too if repair finds what it probably was, while under half of the room is in use, or a quarter if no meter has its prefix. Any frame that is not kept gets a second pass if its keys come within the history.
- Frames whose prefix no meter has may take a quarter of the room, and then for each prefix a fifth of what is left of three eighths. Those in Reweave's profiles, and `plain` ones with one of the cluster's reading lengths, have a further eighth.

## Reports

- If a report's time is only a guess, the losses that it shows are dated by the meter's counter and interval, and never after the report came.
- If those span less than 10 s, it judges a saving that much sooner. Below 5 s, which is over 3,200 confirmed readings a second, it counts none, so split such a shard.
- A copy that a backhaul held up is told from a repeat by its channel and station. So a repeat is missed if it keeps the channel, and only other stations hear it. In the simulator, with eight channels, that is about 3% of repeats. A copy that is held up until after the repeat can count as another, mostly if it is 6 s late or more.
- Agents report each downlink that their gateway refuses as late, along with their next report. An outage or a failover can lose some of those, or count them twice. A late answer has no type if it is to a join, or if meters share its address.
- A new session takes over what its meter owed, so readings that waited for its keys are taken out of the count too. So are the old session's, if a station's backlog brings them after the rejoin, or after you have changed the interval.
- A meter owes nothing for the time in which it delivers in a pending or a replaced session. The figures follow such a reading within about a second.
- If it has an interval, the readings that it missed just before the join count as lost here, once it is heard again.
- Only the number of those earlier losses is kept, so it falls evenly as new counters take their place. If a backlog delivers them after the rejoin, the list follows within seconds.
- For a meter with an interval, a gap counts for the time at which its readings were due, and those that no counter shows are `overdue`. The meter is still silent, or did not send them. If its interval was changed during a silence, or it was removed, the history has only the part of the silence since then.
- A copy that gave a reading later, as after late keys, is listed with that reading. If a failed copy shows no counter, it may be from another meter with the same address.
- Its counts say "at least" if it has left some out, or if the period begins before what the nodes hold. A silence that has ended shows only while the reading before it is held.
