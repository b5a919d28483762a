#!/usr/bin/env bash
# The cluster has readings of yesterday, so each node's day book has a file. Reads of node 1's copy then fail with EIO, as on a bad sector.
# With FAULT=delay_enter=600s they hang. The other two nodes have sound copies, so backups must go on. CONTROL=1 gives node 3 the fault instead.
. "$(dirname "$0")/../../core2/lib/lib.sh" "$@"
command -v strace >/dev/null || cannot "strace is not installed"

build pairs
cluster 3 --shards 3
"$R" credential issue --out $T station 0080000000000001 >/dev/null || cannot "credentials"
$T/traffic list 20 | sed 's/,lean$/,full/' >$T/meters.csv && insist "$R" meters import $T/meters.csv
$T/pairs $T/station-0080000000000001.pem 20 0 0 0 $(($(date +%s%3N) - 86400000)) | grep -q acknowledged || cannot "reports were not acknowledged"
has_day() { ls $T/c/node$1/data/days/[0-9]*; }
for n in 1 2 3; do # a node fills its book as it starts, and then once an hour
	end $n TERM; start $n; ready; insist has_day $n
done
"$R" backups setup $T/shelf --new-key $T/backup.key --every 3s >/dev/null || cannot "backups setup"
"$R" backups run $T/shelf --credential $T/c/backup.pem 2>$T/scheduler.log & pid[scheduler]=$!
insist grep -q "stored a backup" $T/scheduler.log

[ -n "${CONTROL:-}" ] && bad=3 || bad=1
strace -f -o /dev/null -P "$(has_day $bad | head -n 1)" -e trace=read,pread64 -e inject=read,pread64:${FAULT:-error=EIO} -p ${pid[$bad]} 2>$T/strace.log & pid[strace]=$!
insist grep -q attached $T/strace.log
sleep 2
stored() { grep -c "stored a backup" $T/scheduler.log; }
before=$(stored)
sleep 90
more=$(($(stored) - before))
grep -v "stored a backup" $T/scheduler.log
"$R" status --nodes-only >/dev/null 2>&1; nodes=$?
end strace
[ $more -gt 0 ] && verdict=OK || verdict=BUG
echo "$verdict: $more backups were stored in 90 s, with one due every 3 s. status --nodes-only exits with $nodes"
[ $verdict = OK ]
