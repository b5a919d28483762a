#!/usr/bin/env bash
# Five replicas. Three nodes are lost, and the operator copies the two survivors' disks before accepting that loss.
# The cluster is made whole again. Later both copies are put back, which is the two bad disks that five replicas allow.
# Both nodes must catch up. With CONTROL=1 only one copy is put back.
. "$(dirname "$0")/../lib/lib.sh" "$@"

cluster 5 --shards 2 --replicas 5
$T/traffic list 10 >$T/meters.csv && insist "$R" meters import $T/meters.csv
for n in 3 4 5; do end $n; done
for n in 1 2; do end $n; cp -a $T/c/node$n/data $T/old$n; start $n; done
sleep 3
insist "$R" cluster accept-loss --yes
insist "$R" credential admit --all
for n in 3 4 5; do rm -rf $T/c/node$n/data; start $n; done
insist "$R" meters import $T/meters.csv
insist "$R" cluster recovered --yes
for n in 1 2; do insist "$R" cluster discard $n --yes; done
ready
insist "$R" cluster replicas 5

old="1 2"
[ -z "${CONTROL:-}" ] || old=1
for n in $old; do end $n; rm -rf $T/c/node$n/data /dev/shm/reweave-*-$n.marks; mv $T/old$n $T/c/node$n/data; done
for n in $old; do start $n; done
seen() { "$R" status --server 10.9.0.3:21000 2>/dev/null | head -n 1; }
all_answer() { for i in $(seq $1); do sleep 2; seen | grep -q '5 of 5 nodes' && return; done; false; }
all_answer 25 && { echo "OK: $(seen)"; exit 0; }
echo "BUG: 50 s after both nodes started, node 3 says: $(seen)"
echo "node 1 says: $("$R" status --server 10.9.0.1:21000 2>/dev/null | head -n 1)"
end 2; sleep 8; start 2
all_answer 10; echo "once node 2 has been stopped for 8 s: $(seen)"
exit 1
