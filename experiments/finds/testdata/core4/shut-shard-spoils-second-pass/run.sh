#!/usr/bin/env bash
# Two stations hear 400 frames, and the second sends its copies 32 s late. All three replicas have them all when two nodes are lost.
# The operator accepts the loss, and takes 40 s to open the cluster. The second pass must still give the frames their readings.
# With CONTROL=1 the two nodes come back with their disks instead.
. "$(dirname "$0")/../../core3/lib/lib.sh" "$@"

N=400
build pairs
cluster 3 --shards 6
"$R" credential issue --out $T station 0080000000000001 0080000000000002 >/dev/null || cannot "credentials"
$T/traffic list $N | sed 's/,lean$/,full/' >$T/meters.csv && insist "$R" meters import $T/meters.csv
copies() { $T/pairs $T/station-008000000000000$1.pem $N ${@:2} | grep -q acknowledged || cannot "reports were not acknowledged"; }
nothing_owed() { "$R" status 2>/dev/null | grep -q 'Second pass.* 0 owed'; }

copies 1 0 0 0 now
sleep 5
insist nothing_owed # those of the import
heard=$(date +%s%3N)
copies 1 1 29 12 now
sleep 32 # the search forgets a copy after 30 s
copies 2 1 0 12 $heard
sleep 1
end 2; end 3
sleep 3
if [ -z "${CONTROL:-}" ]; then
	insist "$R" cluster accept-loss --yes
	insist "$R" credential admit --all
	rm -rf $T/c/node[23]/data
fi
start 2; start 3
insist "$R" meters import $T/meters.csv
sleep 40
[ -n "${CONTROL:-}" ] || insist "$R" cluster recovered --yes
sleep 15
insist nothing_owed
timeout 30 "$R" tail --no-follow >$T/feed && timeout 30 "$R" tail --no-follow --audit >$T/verdicts || cannot "tail"
[ $(wc -l <$T/verdicts) -ge $((3 * N)) ] || cannot "the survivor has only $(wc -l <$T/verdicts) of the $((3 * N)) reports"
got=$(grep -c '"fcnt":1,' $T/feed)
[ $got -ge $((N * 97 / 100)) ] && { echo "OK: $got of $N frames have a reading"; exit 0; }
echo "BUG: the cluster has every report and owes no second pass, but only $got of $N frames have a reading"
exit 1
