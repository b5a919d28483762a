#!/usr/bin/env bash
# A follower crashes just as a shard is split. The other two nodes serve the children, and are then lost.
# It comes back, and the operator accepts the loss, and opens the cluster with two nodes. The third comes a little later.
# A subscription that has run throughout must get every reading that is stored after the loss, or end with an error.
# With CONTROL=1 the follower crashes only after the split.
. "$(dirname "$0")/../lib/lib.sh" "$@"

cluster 3 --shards 1
"$R" credential issue --out $T station 0080000000000001 >/dev/null && "$R" credential issue --out $T consumer billing >/dev/null || cannot "credentials"
$T/traffic list 60 >$T/meters.csv && insist "$R" meters import $T/meters.csv
offer() { echo | $T/traffic offer $T/station-0080000000000001.pem any $1 0 60 | grep -q acknowledged || cannot "reports were not acknowledged"; }
count() { grep -c "\"fcnt\":$2," $T/$1; }
got() { [ $(count $1 $2) = 60 ]; }
"$R" tail --subscription billing --credential $T/consumer-billing.pem >$T/subscribed 2>$T/subscribed.err & pid[subscribed]=$!
"$R" tail >$T/plain 2>/dev/null & pid[plain]=$!
offer 0
insist got subscribed 0

apart 3 150ms
sleep 4
ready
"$R" cluster split --no-wait >/dev/null &
until leader=$(grep -l '"splitting a shard"' $T/node?.log) || [ $SECONDS -gt 120 ]; do sleep 0.002; done
leader=${leader: -5:1}
survivor=$((leader % 3 + 1)) other=$(((leader + 1) % 3 + 1))
[ -z "${CONTROL:-}" ] || insist grep -q '"a shard has been split"' $T/node?.log
end $survivor
sleep 3
offer 1
insist got subscribed 1

end $leader; end $other; start $survivor
sleep 3
insist "$R" cluster accept-loss --yes
insist "$R" credential admit --all
rm -rf $T/c/node$leader/data $T/c/node$other/data
start $leader
insist "$R" meters import $T/meters.csv
insist "$R" cluster recovered --yes
offer 2
[ -n "${CONTROL:-}" ] || ! grep -q '"sealed a shard"' $T/node$survivor.log || cannot "node $survivor crashed too late"
start $other
split() { "$R" status --nodes-only | grep -q '2 of 2 shards'; }
insist split
offer 3
insist got plain 3
sleep 20

cat $T/subscribed.err
echo "after the loss, plain tail got $(count plain 2) and $(count plain 3) readings, and the subscription $(count subscribed 2) and $(count subscribed 3)"
kill -0 ${pid[subscribed]} 2>/dev/null || { echo "OK: the subscription has ended"; exit 0; }
got plain 2 || cannot "the cluster lacks readings"
got subscribed 2 && got subscribed 3 && { echo OK; exit 0; }
"$R" consumers list
echo "BUG: the subscription goes on without an error, and without some readings"
exit 1
