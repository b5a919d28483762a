#!/usr/bin/env bash
# Among five nodes, the links 1-2, 1-3 and 4-5 are cut, so that no node hears all the others. After --dead-after, commands must reach
# every leader again. With CONTROL=1 the link 4-5 is sound. CUTS, NODES and REPLICAS choose another layout.
. "$(dirname "$0")/../../core3/lib/lib.sh" "$@"

start() { nsenter --net=/run/netns/n$1 "$R" serve --credential $T/c/node$1/credential.pem --data $T/c/node$1/data --dead-after 5s 2>>$T/node$1.log & pid[$1]=$!; }
cluster ${NODES:-5} --replicas ${REPLICAS:-5}
"$R" credential issue --out $T consumer billing >/dev/null || cannot "credentials"
$T/traffic list 200 >$T/meters.csv && insist "$R" meters import $T/meters.csv
cuts=${CUTS:-12 13 45}
[ -z "${CONTROL:-}" ] || cuts="12 13"
for c in $cuts; do inside ${c:0:1} nft "add rule ip f in ip saddr 10.9.0.${c:1} drop; add rule ip f out ip daddr 10.9.0.${c:1} drop"; done
sleep 15
imported=0 tries=0 until=$((SECONDS + 45))
while [ $SECONDS -lt $until ] && [ $tries -lt 10 ]; do
	tries=$((tries + 1))
	timeout 30 "$R" meters import $T/meters.csv >$T/said 2>&1 && imported=$((imported + 1))
done
tail -n 5 $T/said
timeout 30 "$R" tail --no-follow --credential $T/consumer-billing.pem --subscription billing/new 2>&1 | tail -n 1
"$R" status 2>&1 | grep '^[1-9] \|^degraded\|^unavailable'
grep -h "marking a node" $T/node?.log | sort | cut -c21-28,59- | head -n 20
[ $imported -gt 0 ] && { echo "OK: $imported of $tries imports succeeded"; exit 0; }
echo "BUG: all $tries imports failed, up to twelve times --dead-after from the cuts"
exit 1
