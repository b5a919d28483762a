#!/usr/bin/env bash
# The history has reached --history-bytes, as it does in any busy cluster, and one node of three is down.
# Two meters are added, one after the other. Then 100 other meters send damaged frames, and their keys come a little later.
# A second pass must give their readings. With CONTROL=1 no node is down.
# With WHOLE=1 it goes on for some minutes, to show that the node's return comes too late.
. "$(dirname "$0")/../lib/lib.sh" "$@"

N=100
build pairs; build noise
start() { nsenter --net=/run/netns/n$1 "$R" serve --credential $T/c/node$1/credential.pem --data $T/c/node$1/data --history-bytes 16MB 2>>$T/node$1.log & pid[$1]=$!; }
cluster 3 --shards 1
"$R" credential issue --out $T station 008000000000000{1,2,3,4} >/dev/null || cannot "credentials"
$T/traffic list $((N + 3)) | sed 's/,lean$/,full/' >$T/all.csv
import() { sed -n "1p;$1p" $T/all.csv >$T/some.csv; insist "$R" meters import $T/some.csv; }
copies() { $T/pairs $T/station-008000000000000$1.pem $N ${@:2} | grep -q acknowledged || cannot "reports were not acknowledged"; }
noise() { $T/noise $T/station-0080000000000001.pem $1 || cannot "noise"; }
flood() { local i p=(); for i in 1 2 3 4; do $T/noise $T/station-008000000000000$i.pem 20000 & p+=($!); done; wait "${p[@]}"; }
readings() { timeout 30 "$R" tail --no-follow | wc -l; }
passes() { "$R" status 2>/dev/null | grep 'Second pass'; }
nothing_owed() { passes | grep -q ' 0 owed'; }

import $((N + 2))
until passes | grep -v 24h; do [ $SECONDS -lt 240 ] || cannot "no history has gone"; flood; done
insist nothing_owed
[ -n "${CONTROL:-}" ] || end 3
import $((N + 3))
sleep 4
import $((N + 4))

heard=$(date +%s%3N)
copies 1 1 29 12 now
sleep 32 # the search forgets a copy after 30 s, so these two meet only in a pass
copies 2 1 12 12 $heard
sleep 6
noise 3000
late_done() { passes | grep -q ' [0-4] owed'; } # the pass for the late copies, which finds no keys yet
insist late_done
import 2,$((N + 1))
until=$((SECONDS + 75))
until [ $(readings) -ge $((N * 9 / 10)) ]; do
	if [ $SECONDS -ge $until ]; then
		echo "BUG: 75 s after their keys, $(readings) of $N frames have a reading"; passes
		[ -n "${WHOLE:-}" ] || exit 1
		for round in 1 2 3 4 5 6 7; do flood; done # the history moves on
		start 3
		for round in $(seq 80); do nothing_owed && break; sleep 5; done
		echo "the node has been back for $((5 * round)) s, and $(readings) of $N frames have a reading"; passes
		exit 1
	fi
	sleep 2
done
echo "OK: $(readings) of $N frames have a reading, $((SECONDS - until + 75)) s after their keys"
