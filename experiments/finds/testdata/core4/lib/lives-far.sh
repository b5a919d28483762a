#!/usr/bin/env bash
# Usage: FLAGS='...' SEED=1 lives-far.sh BINARY SOURCE. Runs core3's `lives` on five nodes that are 60 ms apart, with a seeded fault amid each round's calls.
. "$(dirname "$0")/../../core3/lib/lib.sh" "$@"
build lives
cluster 5 --shards 5 --replicas ${REPLICAS:-5}
"$R" credential issue --out $T station 008000000000000{1,2} >/dev/null || cannot "credentials"
apart 5 30ms
cut() { inside $1 nft "add rule ip f in ip saddr 10.9.0.$2 drop; add rule ip f out ip daddr 10.9.0.$2 drop"; }
mkfifo $T/asked $T/done
($T/lives -hook "echo \$1 >$T/asked; cat $T/done" ${FLAGS:-} $T/c/admin.pem $T/station-008000000000000{1,2}.pem; echo exit $? >$T/asked) & pid[lives]=$!
RANDOM=${SEED:-1}
while read -r round code <$T/asked; do
	[ $round = exit ] && { "$R" status 2>/dev/null | grep 'Second pass'; exit $code; }
	n=$((1 + RANDOM % 5)) fault=$((RANDOM % 7)) wait=$((RANDOM % 20))
	sleep $((wait / 10)).$((wait % 10))
	case $fault in
	0 | 1) end $n; start $n ;;
	2) kill -STOP ${pid[$n]}; sleep 3; kill -CONT ${pid[$n]} ;;
	3) isolate $n; sleep 3; heal $n ;;
	4) cut 1 3; cut 1 4; cut 2 3; cut 2 4; sleep 4; heal 1; heal 2 ;;
	5) "$R" cluster split $((round % 5)) --no-wait >/dev/null 2>&1; sleep 0.5; end $n; start $n ;;
	6) end $n TERM; start $n ;;
	esac
	ready
	echo "$SECONDS s: round $round had fault $fault at node $n"
	echo >$T/done
done
