#!/usr/bin/env bash
# The link between nodes 1 and 2 stays cut. Late copies make second passes due, and they must end within a minute, with their readings.
# With CONTROL=1 the link is sound.
. "$(dirname "$0")/../../core2/lib/lib.sh" "$@"

N=400
build pairs
cluster 3
"$R" credential issue --out $T station 0080000000000001 0080000000000002 >/dev/null || cannot "credentials"
$T/traffic list $N | sed 's/,lean$/,full/' >$T/meters.csv && insist "$R" meters import $T/meters.csv
copies() { $T/pairs $T/station-008000000000000$1.pem $N ${@:2} | grep -q acknowledged || cannot "reports were not acknowledged"; }
readings() { timeout 30 "$R" tail --no-follow >$T/feed || cannot "tail"; grep -c '"fcnt":1,' $T/feed; }
nothing_owed() { "$R" status 2>/dev/null | grep -q 'Second pass.* 0 owed'; }

copies 1 0 0 0 now
sleep 5
insist nothing_owed # those of the import
heard=$(date +%s%3N)
copies 1 1 29 12 now
sleep 32 # the search forgets a copy after 30 s
alone=$(readings)
[ $alone -lt $((N / 10)) ] || cannot "$alone copies were repaired alone"
[ -n "${CONTROL:-}" ] || inside 1 nft 'add rule ip f in ip saddr 10.9.0.2 drop'
sleep 3
copies 2 1 0 12 $heard
sleep 10
for _ in $(seq 25); do
	nothing_owed && [ $(readings) -ge $((N * 95 / 100)) ] && { echo "OK: no second pass is owed, and $(readings) of $N frames have a reading"; exit 0; }
	sleep 2
done
echo "BUG: after a minute: $("$R" status 2>/dev/null | grep 'Second pass' | tr -s ' '); $(readings) of $N frames have a reading"
exit 1
