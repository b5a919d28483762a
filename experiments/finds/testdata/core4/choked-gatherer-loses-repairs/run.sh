#!/usr/bin/env bash
# The link of one of three nodes falls to 100 kbit/s for 25 s. Meanwhile two stations hear 800 frames at the same moments, and one copy
# of each has a damaged address. Once the link is sound and no pass is owed, the frames must have their readings.
# With CONTROL=1 the node is cut off altogether. With LOSS=45 it loses so many in a hundred of its packets instead.
. "$(dirname "$0")/../../core3/lib/lib.sh" "$@"

N=800
build pairs
cluster 3
"$R" credential issue --out $T station 0080000000000001 0080000000000002 >/dev/null || cannot "credentials"
$T/traffic list $N | sed 's/,lean$/,full/' >$T/meters.csv && insist "$R" meters import $T/meters.csv
copies() { $T/pairs $T/station-008000000000000$1.pem $N ${@:2} now | grep -q acknowledged; }
nothing_owed() { "$R" status 2>/dev/null | grep -q 'Second pass.* 0 owed'; }

copies 1 0 0 0 || cannot "reports were not acknowledged"
sleep 5
insist nothing_owed # those of the import
inside 1 nft 'add rule ip f in ip saddr 10.9.0.254 ip protocol tcp reject with tcp reset' # so the stations use only the sound nodes
copies 1 1 29 12 & first=$!
copies 2 1 0 12 & second=$!
sleep 1
if [ -n "${CONTROL:-}" ]; then
	isolate 1
elif [ -n "${LOSS:-}" ]; then
	inside 1 nft "add rule ip f in iifname e numgen random mod 100 < $LOSS drop; add rule ip f out oifname e numgen random mod 100 < $LOSS drop"
else
	thin="root tbf rate 100kbit burst 16k limit 64k"
	tc qdisc replace dev v1 $thin && inside 1 tc qdisc replace dev e $thin || cannot "tc"
fi
sleep 25
{ tc qdisc del dev v1 root; inside 1 tc qdisc del dev e root; } 2>/dev/null
heal 1
wait $first && wait $second || cannot "reports were not acknowledged"
ready
sleep 12
insist nothing_owed
timeout 30 "$R" tail --no-follow >$T/feed || cannot "tail"
got=$(grep -c '"fcnt":1,' $T/feed)
python3 - $T/feed $N <<'END'
import collections, json, sys
have = {int(r["dev_eui"][-4:], 16) for r in map(json.loads, open(sys.argv[1])) if r["fcnt"] == 1}
lost = [m for m in range(int(sys.argv[2])) if m not in have]
print("lost by channel:", sorted(collections.Counter(m % 8 for m in lost).items()), "and by second:", sorted(collections.Counter(m // 100 for m in lost).items()))
END
"$R" status 2>/dev/null | grep '^Unrecoverable' | tr -s ' '
[ $got -ge $((N * 99 / 100)) ] && { echo "OK: $got of $N frames have a reading"; exit 0; }
echo "BUG: the link is sound again and no second pass is owed, but only $got of $N frames have a reading"
exit 1
