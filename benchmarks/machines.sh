#!/usr/bin/env bash
# Runs the main job on separate machines. Each verb acts only on the machine that it runs on. See README.md beside it.
set -euo pipefail
cd "$(dirname "$0")/.."

: "${PROGRAM:=bin/reweave}" "${CLUSTER:=dist/cluster}" "${STATE:=${TMPDIR:-/tmp}/reweave-machines}" "${RESULTS:=dist/machines}"
: "${METERS:=270000000}" "${STATIONS:=$((METERS / 15000))}" "${RATE:=$((METERS / 888))}" "${DURATION:=300s}" "${CORES:=0-3}" "${HTTP:=127.0.0.1:9470}"
mkdir -p "$STATE" "$RESULTS"

# init HOST:PORT... makes the cluster's files. Copy them and the program to every machine.
verb_init() {
	"$PROGRAM" cluster init --replicas "${REPLICAS:-3}" "$CLUSTER" "$@"
}

# node ID starts a node on CORES, and samples it until it ends.
verb_node() {
	[ -e "$STATE/node$1" ] || cp -r "$CLUSTER/node$1/data" "$STATE/node$1"
	# shellcheck disable=SC2086 # that is a list of flags
	taskset -c "$CORES" "$PROGRAM" serve --credential "$CLUSTER/node$1/credential.pem" --data "$STATE/node$1" --http "$HTTP" \
		--history-bytes "${HISTORY:-8GB}" ${SERVE_FLAGS:-} >>"$RESULTS/node$1.log" 2>&1 &
	echo $! >"$STATE/node$1.pid"
	sample "$1" $! >>"$RESULTS/samples-$1.jsonl" 2>/dev/null &
}

# sample ID PID prints the kernel's counts for the node and its cores, and some of its metrics, every two seconds.
sample() {
	local kept='sessions|reports_acked_total|reports_refused_total|replicas\{role="leader"|second_passes_owed|lead_share_ratio|station_connections|wait_seconds\{cause="cpu"' asked metrics
	while sleep 2 && [ -e "/proc/$2/io" ]; do
		asked=$EPOCHREALTIME
		metrics=$(curl -s -m 30 "http://$HTTP/metrics" | grep -E "^reweave_($kept)" || true)
		awk -v node="$1" -v asked="$asked" -v now="$EPOCHREALTIME" -v cores="$CORES" '
			BEGIN { last = split(cores, range, "-") }
			/^cpu[0-9]/ && (n = substr($1, 4) + 0) >= range[1] && n <= range[last] { all += $2 + $3 + $4 + $5 + $6 + $7 + $8 + $9; idle += $5; disk += $6; stolen += $9 }
			FILENAME ~ /[0-9]\/stat$/ { own = $14; kernel = $15; mb = $24 / 256 }
			/^write_bytes/ { written = $2 }
			/^reweave_/ { sub(/^reweave_/, ""); sub(/(_total)?(\{.*)?$/, "", $1); metric[$1] += $2 }
			END {
				printf "{\"node\":%d,\"t\":%.2f,\"scrape_s\":%.3f,\"all\":%.0f,\"idle\":%.0f,\"disk\":%.0f,\"stolen\":%.0f,\"own\":%.0f,\"kernel\":%.0f,\"mb\":%.0f,\"written\":%.0f", node, now, now - asked, all, idle, disk, stolen, own, kernel, mb, written
				for (name in metric) printf ",\"%s\":%.2f", name, metric[name]
				print "}"
			}' /proc/stat "/proc/$2/stat" "/proc/$2/io" - <<<"$metrics" || return 0
	done
}

# load NAME I/N FLAGS... keeps the result, the progress and the times of one share.
load() {
	local name=$RESULTS/$1-${2%/*} began=$EPOCHSECONDS status=0
	# shellcheck disable=SC2086 # that is a list of flags
	"$PROGRAM" sim run --credential "$CLUSTER/admin.pem" --profile full --payloads water --scenario "${SCENARIO:-regional-storm}" --meters "$METERS" \
		--stations "$STATIONS" --rate "$RATE" --duration "$DURATION" --share "$2" --json "${@:3}" ${FLAGS:-} >"$name.json" 2>"$name.log" || status=$?
	echo "{\"began\":$began,\"ended\":$EPOCHSECONDS,\"status\":$status}" >"$name.times"
	return $status
}

# fill I/N registers one share of the meters, and sends their earlier readings.
verb_fill() { load fill "$1" --register-only; }

# play I/N START plays one share from the Unix time START, which also names the run and seeds it.
verb_play() { load "play-$2" "$1" --start-at "$2" --seed "$2" --split-feeds --timeline 5s; }

await() { sleep "$(($1 > EPOCHSECONDS ? $1 - EPOCHSECONDS : 0))"; }

# rebuild ID AT kills a node at a Unix time, and starts it with an empty disk ten seconds later.
verb_rebuild() {
	await "$2"
	kill -9 "$(cat "$STATE/node$1.pid")"
	await $(($2 + 10))
	find "$STATE/node$1" -mindepth 1 -delete
	verb_node "$1"
}

# confine ID AT CORES holds a node to some of its cores from a Unix time on.
verb_confine() {
	await "$2"
	taskset -a -p -c "$3" "$(cat "$STATE/node$1.pid")" >/dev/null
}

# stop ID ends a node.
verb_stop() { kill "$(cat "$STATE/node$1.pid")"; }

# sum DIR START sums up a run, once DIR has every machine's results. It may have them in folders.
verb_sum() {
	gather() { find "$1" -name "$2" -exec cat {} +; }
	gather "$1" "play-$2-*.json" | jq -cs -f benchmarks/shares.jq
	gather "$1" 'samples-*.jsonl' | jq -cs -f benchmarks/samples.jq --argjson start "$2" --argjson lasts "${DURATION%s}" --slurpfile fills <(gather "$1" 'fill-*.times')
	{ gather "$1" 'fill-*.times' && gather "$1" "play-$2-*.times"; } | jq -es 'all(.status == 0)' >/dev/null || { echo "A share failed, so these sums may lack it. Read its log." >&2 && exit 1; }
}

if [[ $(type -t "verb_${1:-}") != function ]]; then
	grep -B1 '^verb_' "$0" | sed -n 's/^# //p' >&2
	exit 2
fi
"verb_$1" "${@:2}"
