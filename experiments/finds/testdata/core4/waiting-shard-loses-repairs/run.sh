#!/usr/bin/env bash
# Two of five nodes with three replicas are down for 25 s, so some shards wait. Meanwhile a station hears 400 frames, each with a
# damaged address that the search can mend. All reports are acknowledged in the end, and all frames must have their readings.
# With CONTROL=1 only one node is down.
. "$(dirname "$0")/../../core3/lib/lib.sh" "$@"

N=400
build pairs
cluster 5 --replicas 3 --shards 10
"$R" credential issue --out $T station 0080000000000001 >/dev/null || cannot "credentials"
$T/traffic list $N | sed 's/,lean$/,full/' >$T/meters.csv && insist "$R" meters import $T/meters.csv
copies() { $T/pairs $T/station-0080000000000001.pem $N "$@" | grep -q acknowledged; }
readings() { timeout 30 "$R" tail --no-follow >$T/feed || cannot "tail"; grep -c "\"fcnt\":$1," $T/feed; }
nothing_owed() { "$R" status 2>/dev/null | grep -q 'Second pass.* 0 owed'; }

copies 0 0 0 now && copies 1 1 2 now || cannot "reports were not acknowledged"
sleep 5
insist nothing_owed # those of the import
usual=$(readings 1)
[ $usual -ge $((N * 97 / 100)) ] || cannot "only $usual such frames are repaired with no fault"
down="1 2"
[ -z "${CONTROL:-}" ] || down=1
for n in $down; do end $n; done
sleep 3
"$R" status 2>/dev/null | head -n 1
copies 2 1 2 now & station=$!
sleep 22
for n in $down; do start $n; done
wait $station || cannot "reports were not acknowledged"
ready
sleep 15
insist nothing_owed
got=$(readings 2)
"$R" status 2>/dev/null | grep '^Unrecoverable' | tr -s ' '
[ $got -ge $((N * 97 / 100)) ] && { echo "OK: $got of $N frames have a reading"; exit 0; }
echo "BUG: all nodes are back and no second pass is owed, but only $got of $N frames have a reading, against $usual with no fault"
exit 1
