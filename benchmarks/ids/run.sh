#!/bin/bash
# Times external ids and `meters set` on three local nodes: run.sh REWEAVE METERS [no-ids]
set -eu
reweave=$(realpath "$1") meters=$2 dir=$(mktemp -d)
cd "$dir"
"$reweave" cluster up cluster >up.log 2>&1 &
up=$!
trap 'kill $up; wait $up; rm -rf "$dir"' EXIT
export REWEAVE_CREDENTIAL=$dir/cluster/admin.pem TIMEFORMAT=%R

# The serial numbers are in another order than the EUIs.
awk -v n="$meters" 'BEGIN {
	print "dev_eui,dev_addr,nwk_s_key,app_s_key,last_fcnt,serial"
	for (i = 1; i <= n; i++) printf "70b3d57e%08x,0x%08x,a%031x,b%031x,9,W-%010.0f\n", i, 637534208 + i, i, i, i * 7919 % 1000000007
}' >list.csv
until "$reweave" status --nodes-only >/dev/null 2>&1; do sleep 1; done

timed() {
	printf '%-44s' "$1"
	{ time "$reweave" "${@:2}" >out 2>&1 || { cat out && exit 1; }; } 2>&1
}
sizes() {
	sleep "$1"
	echo "  MB of memory on each node: $(for pid in $(pgrep -P $up); do awk '/^RssAnon/ { printf "%d ", $2 / 1024 }' "/proc/$pid/status"; done)"
	echo "  MB in each node's cold archive: $(du -sm cluster/*/data/cold 2>/dev/null | cut -f1 | xargs)"
}
if [ $# -gt 2 ]; then
	timed "import with no ids" meters import list.csv
	sizes 30
	timed "the same again" meters import list.csv
	exit
fi
timed "import" meters import list.csv --id-column serial
sizes 30
for i in 1 $((meters / 2)) "$meters"; do
	timed "show by id" meters show "$(printf 'W-%010d' $((i * 7919 % 1000000007)))"
done
timed "show by EUI" meters show 70b3d57e00000002
timed "set one" meters set 70b3d57e00000002 --interval 15m --external-id other
timed "erase by id" meters erase other --yes
sed -n '1p; 4,$p' list.csv | cut -d, -f1,6 >serials.csv
{ head -1 serials.csv && tail -n +2 serials.csv | shuf -n 1000000; } >shuffled.csv
timed "set up to a million ids, in no order" meters set --list shuffled.csv --id-column serial
timed "set every meter's interval" meters set --list serials.csv --interval 15m
timed "export as CSV" meters export
timed "export as JSON" meters export --json
timed "import again" meters import list.csv --id-column serial
