#!/usr/bin/env bash
# pairs-with-faults.sh BINARY SOURCE. Each line of FAULTS is one round, in which 600 frames come as two copies that lie in different shards.
# The line runs as the second copies begin: 2.5 s after the first, or with LATE=1 over 30 s after. It prints how many frames have readings in the end.
. "$(dirname "$0")/../../core3/lib/lib.sh" "$@"

N=600 NODES=${NODES:-3}
build pairs
cluster $NODES ${INIT:-}
"$R" credential issue --out $T station 0080000000000001 0080000000000002 >/dev/null || cannot "credentials"
$T/traffic list $N | sed 's/,lean$/,full/' >$T/meters.csv && insist "$R" meters import $T/meters.csv
copies() { $T/pairs $T/station-008000000000000$1.pem $N ${@:2} | grep -q acknowledged || echo "reports were not acknowledged"; }
nothing_owed() { "$R" status 2>/dev/null | grep -q 'Second pass.* 0 owed'; }
await_passes() { for _ in $(seq $1); do nothing_owed && return; sleep 1; done; echo "passes are still owed"; }
cut() { inside $1 nft "add rule ip f in ip saddr 10.9.0.$2 drop; add rule ip f out ip daddr 10.9.0.$2 drop"; }
lossy() { inside $1 nft "add rule ip f in ip saddr 10.9.0.0/25 iifname e numgen random mod 100 < $2 drop; add rule ip f out ip daddr 10.9.0.0/25 oifname e numgen random mod 100 < $2 drop"; }
thin() { local how="root tbf rate $2 burst 16k limit ${3:-128k}"; tc qdisc replace dev v$1 $how; inside $1 tc qdisc replace dev e $how; }
wide() { tc qdisc del dev v$1 root; inside $1 tc qdisc del dev e root; }
freeze() { kill -STOP ${pid[$1]}; }
thaw() { kill -CONT ${pid[$1]}; }
wipe() { rm -rf $T/c/node$1/data; }

copies 1 0 0 0 now
sleep 5
await_passes 60
[ -z "${APART:-}" ] || apart $NODES $APART
mapfile -t faults <<<"$FAULTS"
if [ -n "${LATE:-}" ]; then
	for k in $(seq ${#faults[@]}); do heard[k]=$(date +%s%3N); copies 1 $k 29 12 now; done
	sleep 30
fi
for k in $(seq ${#faults[@]}); do
	first=
	[ -n "${LATE:-}" ] || { copies 1 $k 29 12 now & first=$!; sleep ${LAG:-2.5}; }
	copies 2 $k 0 12 ${heard[k]:-now} & second=$!
	eval "${faults[k - 1]}"
	wait $first $second
	for n in $(seq $NODES); do heal $n; done
	ready
	sleep 6
	await_passes 100
	echo "$SECONDS s: $(timeout 30 "$R" tail --no-follow | grep -c "\"fcnt\":$k,") of $N after: ${faults[k - 1]}"
done
"$R" tail --no-follow >$T/feed
for k in $(seq ${#faults[@]}); do echo -n "$(grep -c "\"fcnt\":$k," $T/feed) "; done
echo in the end
