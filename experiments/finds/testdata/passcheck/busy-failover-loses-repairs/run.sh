#!/usr/bin/env bash
# Five nodes are short of CPU for their searches. Two stations hear 600 frames 2 s apart, and one copy of each has a damaged address.
# One node is killed meanwhile. Once the load is over and no pass is owed, the frames must have their readings.
# With CONTROL=1 no node is killed. RATE is that of the other damaged frames.
. "$(dirname "$0")/../../core3/lib/lib.sh" "$@"

N=600
build pairs
build flood
export GOMAXPROCS=1
start() { nsenter --net=/run/netns/n$1 "$R" serve --credential $T/c/node$1/credential.pem --data $T/c/node$1/data --http 10.9.0.$1:9470 2>>$T/node$1.log & pid[$1]=$!; }
cluster 5 --replicas 3 --shards 10
"$R" credential issue --out $T station 008000000000000{1,2,3} >/dev/null || cannot "credentials"
$T/traffic list $((2 * N)) | sed 's/,lean$/,full/' >$T/meters.csv && insist "$R" meters import $T/meters.csv
copies() { $T/pairs $T/station-008000000000000$1.pem $N ${@:2} now | grep -q acknowledged; }
nothing_owed() { "$R" status 2>/dev/null | grep -q 'Second pass.* 0 owed'; }
levels() { for n in 2 3 4 5; do curl -s http://10.9.0.$n:9470/metrics; done | awk '/^reweave_overload_level/ { printf "%s", $2 }'; }

copies 1 0 0 0 || cannot "reports were not acknowledged"
sleep 5
insist nothing_owed # those of the import
inside 1 nft 'add rule ip f in ip saddr 10.9.0.254 ip protocol tcp reject with tcp reset' # so the stations use only the nodes that stay
$T/flood $T/station-0080000000000003.pem $N ${RATE:-3000} & pid[flood]=$!
sleep 5
copies 1 1 29 12 & first=$!
sleep 2
copies 2 1 0 12 & second=$!
sleep 1
before="$(levels)"
[ -n "${CONTROL:-}" ] || end 1
wait $first && wait $second || cannot "reports were not acknowledged"
echo "overload levels: $before, then $(levels)"
sleep 2
end flood
sleep 12
"$R" status 2>/dev/null | grep '^Second pass' | tr -s ' '
began=$SECONDS
until nothing_owed; do [ $((SECONDS - began)) -lt 240 ] || cannot "passes are still owed"; sleep 2; done
echo "the passes took $((SECONDS - began)) s more"
got=$(timeout 30 "$R" tail --no-follow | grep -c '"fcnt":1,')
[ $got -ge $((N * 99 / 100)) ] && { echo "OK: $got of $N frames have a reading"; exit 0; }
echo "BUG: no second pass is owed, but only $got of $N frames have a reading"
exit 1
