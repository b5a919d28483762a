#!/usr/bin/env bash
# 1,500 full meters send damaged frames, many as two copies of which a station holds the second for up to a minute.
# All three nodes are restarted in good order, twice. Nearly every frame must still give its reading. With CONTROL=1 none is restarted.
export FLAGS='-meters 1500 -steps 10 -seed 8 -kinds 345678 -letters FFFBBBuujLLSDDAR -pace 1ms -gap 1s -show 3 -patience 75s'
[ -n "${CONTROL:-}" ] || export FAULTS='8|13) for n in 1 2 3; do end $n TERM; done; for n in 1 2 3; do start $n; done;;'
said=$(bash "$(dirname "$0")/../lib/lives-with-faults.sh" "$@")
echo "$said"
broken=$(sed -n 's/^\([0-9]*\) of .* lives broke.*/\1/p' <<<"$said")
[ -n "$broken" ] || { echo "COULD NOT RUN"; exit 2; }
[ $broken -ge 10 ] || { echo OK; exit 0; }
grep -q ' 0 owed' <<<"$said" || { echo "COULD NOT RUN: passes are still owed"; exit 2; }
echo "BUG: no pass is owed, and $broken meters lack a reading whose two copies were acknowledged"
exit 1
