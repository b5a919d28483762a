#!/usr/bin/env bash
# A station holds a meter's frame. The device is disabled, a round sees its AppSKey, and that key is then changed.
# The station has rebooted and lost its clock, so it sends the frame with a time that is only a guess, and is too late.
# The new key is confirmed. The frame must come with its true payload, or wait. With CONTROL=1 the station knows the time.
. "$(dirname "$0")/../lib/lib.sh" "$@"

build lives
cluster 3 --shards 3
"$R" credential issue --out $T station 008000000000000{1,2} >/dev/null || cannot "credentials"
life=SbDADU
[ -z "${CONTROL:-}" ] || life=SbDADu
$T/lives -meters 24 -patience 15s $T/c/admin.pem $T/station-008000000000000{1,2}.pem 0$life 1$life 2$life | tee $T/said
grep -q "lives broke" $T/said || cannot "the lives did not end"
if grep -q garbage $T/said; then
	"$R" tail --no-follow | grep time_uncertain | tail -n 1
	echo "BUG: plain frames and those of version 1 were delivered as clean, under an AppSKey that came after them"
	exit 1
fi
echo OK
