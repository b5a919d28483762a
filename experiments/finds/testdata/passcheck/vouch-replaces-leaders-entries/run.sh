#!/usr/bin/env bash
# Node 3 has lost its vote. The leader of the other two is cut off while a station sends it 200 readings. The operator vouches for the
# rest, which go on, and are then lost for good. After `accept-loss`, every consumer must get all 200, and no offset may name two records.
# With CONTROL=1 the station begins 3 s after the cut.
. "$(dirname "$0")/../../record/lib/lib.sh" "$@"

start() { nsenter --net=/run/netns/n$1 "$R" serve --credential $T/c/node$1/credential.pem --data $T/c/node$1/data --keep-vote 5s 2>>$T/node$1.log & pid[$1]=$!; }
cluster 3 --shards 1
"$R" credential issue --out $T station 0080000000000001 0080000000000002 >/dev/null &&
	"$R" credential issue --out $T consumer billing >/dev/null || cannot "credentials"
$T/traffic list 300 >$T/meters.csv && insist "$R" meters import $T/meters.csv
offer() { echo | $T/traffic offer $T/station-0080000000000002.pem "$@" | grep -q acknowledged || cannot "reports were not acknowledged"; }
# One consumer keeps its own cursors, and runs now and then. The other is a subscription that runs all the time.
consume() {
	timeout 40 "$R" tail --credential $T/consumer-billing.pem --no-follow --cursors $T/place.json >>$T/cursors.jsonl 2>>$T/said ||
		cannot "tail failed: $(tail -n 2 $T/said)"
}
insist "$R" consumers register billing
"$R" tail --credential $T/consumer-billing.pem --subscription billing >$T/subscription.jsonl 2>>$T/said & pid[tail]=$!
offer any 0 200 300
consume

end 3
sleep 16
leader=$($T/traffic leader $REWEAVE_CREDENTIAL) && [ "$leader" -gt 0 ] || cannot "no leader is known"
others=$(seq 3 | grep -v $leader)

# This station is in the leader's site, and reaches no other node.
mkfifo $T/go && exec 9<>$T/go
$T/traffic offer $T/station-0080000000000001.pem 10.9.0.$leader:21000 1 0 200 <&9 >$T/near & pid[near]=$!
insist grep -q connected $T/near
if [ -z "${CONTROL:-}" ]; then echo >&9; sleep 0.3; isolate $leader; else isolate $leader; sleep 3; echo >&9; fi
start 3
sleep 5
insist "$R" cluster vouch --yes $others
offer 10.9.0.${others:0:1}:21000 1 200 300
consume
insist grep -q '"dev_eui":"70b3d57ed000012b".*"fcnt":1,' $T/subscription.jsonl
! grep -q acknowledged $T/near || cannot "the node that was cut off acknowledged reports"

for n in $others; do end $n; done
heal $leader
sleep 2
insist "$R" cluster accept-loss --yes
insist "$R" credential admit --all
for n in $others; do rm -rf $T/c/node$n/data/*; start $n; done
insist "$R" meters import $T/meters.csv
insist "$R" cluster recovered --yes
ready
insist grep -q acknowledged $T/near
offer any 2 290 300
consume
sleep 3
end tail TERM
"$R" tail --no-follow --subscription billing >>$T/subscription.jsonl && "$R" consumers replay billing >>$T/subscription.jsonl || cannot "the subscription's last run"
"$R" tail --no-follow >$T/feed.jsonl || cannot "tail"
cat $T/said

python3 - $T <<'END'
import json, sys
def read(name): return [json.loads(line) for line in open(f"{sys.argv[1]}/{name}.jsonl")]
def name(r): return int(r["dev_eui"][-4:], 16), r["fcnt"]
feed, near, later = read("feed"), {(m, 1) for m in range(200)}, {(m, 2) for m in range(290, 300)}
at = {(r["shard"], r["offset"]): name(r) for r in feed}
twice = {r["offset"] for r in read("cursors") if at.get((r["shard"], r["offset"]), name(r)) != name(r)}
missed = {who: len((near | later) - set(map(name, read(who)))) for who in ("cursors", "subscription")}
bug = twice or any(missed.values())
print(f"{'BUG' if bug else 'OK'}: of 210 readings that the surviving node acknowledged, the feed has {len((near | later) & set(at.values()))}, "
      f"tail --cursors missed {missed['cursors']} and the subscription {missed['subscription']}; {len(twice)} offsets were given to a second reading")
sys.exit(1 if bug else 0)
END
