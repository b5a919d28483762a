#!/usr/bin/env bash
# Reproduces one performance figure on this machine. See README.md beside it.
set -euo pipefail
cd "$(dirname "$0")/.."

: "${PROFILE:=full}" "${METERS:=27000000}" "${RATE:=30000}" "${CORES:=4}" "${KILL_AT:=10s}" "${SEED:=$RANDOM}" "${RESULTS:=dist/benchmarks}"

# record LABEL FIELDS COMMAND... keeps the command's result, and prints some of
# it. A run that breaks a promise is printed too, and fails the script at the end.
failed=0
record() {
	local label=$1 fields=$2 file=$RESULTS/$1-$SEED${PROGRAM:+-${PROGRAM##*/}}.json ok=true
	shift 2
	recorded=$file
	"$@" >"$file" || { ok=false failed=1; }
	jq -c --arg run "$label" --argjson seed "$SEED" --argjson ok $ok \
		"{\$run, \$seed, \$ok, $fields} | map_values(if type == \"number\" then . * 1000 | round / 1000 else . end)" "$file"
}

usual='reports, acked, refused, recovered_share, airtime_per_reading, ack_p50_ms, ack_p99_ms, deliver_p50_ms, deliver_p99_ms, resolve_max_ms, cpu_us_per_report, node_rss_max_mb, player_late_p99_ms, player_us_per_report'

# play LABEL MORE-FIELDS SCENARIO DEFAULT-DURATION FLAGS...
play() {
	record "$1" "$usual${2:+, $2}" ${CUT_OFF:+apart} "${reweave:-bin/reweave}" sim run --json --profile "$PROFILE" --seed "$SEED" --meters "$METERS" \
		--cores-per-node "$CORES" --scenario "$3" --duration "${DURATION:-$4}" --rate "${rate:-$RATE}" ${PROGRAM:+--program "$PROGRAM"} ${TAPE:+--tape "$TAPE"} "${@:5}"
}

bench_main() {
	local source flags=(--kill-at "$KILL_AT" --serve-flags="${SERVE_FLAGS:-}")
	for source in ${PAYLOADS:-water}; do
		flags+=(--payloads "$source")
	done
	play main 'profile, meters, payloads: (env.PAYLOADS // "water"), by_type, earlier, earlier_delivered, earlier_s, wrong, duplicates, clean_missed, acked_unresolved, failed_tag_trials, failover_ms' \
		storm 30s "${flags[@]}" ${SURPRISE:+--surprise "$SURPRISE" --surprise-only-lost} ${MODEL:+--model "$MODEL"}
}

# bench_plain leaves out the first SETTLE seconds, in which the price of a trial finds its level. The budget is
# in its steady state if the trials that are charged after that are within those that are earned.
bench_plain() {
	local settle=${SETTLE:-180} crc=--received-crc
	[[ -z ${STOCK:-} ]] || crc=
	PROFILE=plain play "plain-${MODEL:-bytes}${STOCK:+-stock}" "wrong, duplicates, clean_missed, acked_unresolved, failover_ms, by_interval: [.timeline[] | 1000 * .recovered / ([.no_clean_copy, 1] | max) | round / 10]} +
		([.timeline[] | select(.t_s > $settle + 1)] | {settled_share: ((map(.recovered) | add) / (map(.no_clean_copy) | add)),
		charged_trials: (map(.failed_mic_trials) | add), earned_trials: (0.1134 * (.[-1].t_s - $settle))}) + {" \
		regional-storm 8m --payloads "${PAYLOADS:-water}" --model "${MODEL:-bytes}" --fopts 0.43 $crc --kill-at "$((settle + 60))s" --timeline "${INTERVAL:-30s}" --serve-flags="${SERVE_FLAGS:-}"
}

# apart runs a command in a network namespace of its own, where it may drop packets.
apart() {
	unshare -rn sh -c 'ip link set lo up && exec "$@"' sh "$@"
}

bench_surge() {
	local rate payloads
	for payloads in ${PAYLOADS:-water random}; do
		for rate in ${RATES:-30000 90000 180000 270000}; do
			play "surge-$payloads-$rate${FREEZE:+-frozen}${CUT_OFF:+-cut-off}" 'refusals_by_reason, recovered, failover_ms, delivered_per_s: [.timeline[].delivered_per_s | round], rebuilt_per_s: [.timeline[].rebuilt_per_s | round]' \
				storm 30s --payloads "$payloads" --noise 0.25 --kill-at "$KILL_AT" ${FREEZE:+--freeze} ${CUT_OFF:+--cut-off} ${DRAIN:+--drain "$DRAIN"} ${SHARDS:+--shards "$SHARDS"} --timeline "${INTERVAL:-5s}" --serve-flags="${SERVE_FLAGS:-}"
		done
	done
}

bench_steady() {
	play steady 'register_s, worst_interval_ack_p99_ms: ([.timeline[].ack_p99_ms] | max), rss_mb: [.timeline[].node_rss_mb | max | round]' \
		normal 30m --timeline "${INTERVAL:-1m}"
}

bench_storm() {
	play regional-storm 'busiest_over_mean: ([.nodes[].cpu_s] | max / (add / length))' regional-storm 30s
	play regional-storm-kill failover_ms regional-storm 30s --kill-at "$KILL_AT"
	play storm '' storm 30s
	play storm-kill failover_ms storm 30s --kill-at "$KILL_AT"
}

bench_burst() {
	play burst '' morning-peak 30s
	play burst-kill failover_ms morning-peak 30s --kill-at "$KILL_AT"
}

bench_explosion() {
	play calm '' normal 30s
	play explosion '' candidate-explosion 30s
	play explosion-noise '' candidate-explosion 30s --noise 0.25
}

# bench_import counts the bytes of the whole disk, so nothing else may write to it.
bench_import() {
	go build -o bin/import ./benchmarks/import
	# shellcheck disable=SC2086 # it is a list of flags
	bin/import "${PROGRAM:-bin/reweave}" --seed "$SEED" --meters "$METERS" --cores-per-node "$CORES" ${IMPORT_FLAGS:-}
}

bench_lateimport() {
	go build -o bin/lateimport ./benchmarks/lateimport
	local counters
	for counters in false true; do
		record "lateimport-no-counters-$counters" 'frames, import_s, deliver_s, resident_kept_mb, resident_delivered_mb' \
			bin/lateimport bin/reweave --profile "$PROFILE" --seed "$SEED" --cores-per-node "$CORES" --no-counters="$counters"
	done
}

bench_shared() {
	go build -o bin/shared ./benchmarks/shared
	local outage
	for outage in 0s 20s; do
		record "shared-outage-$outage" 'frames_per_s, cores, idle_cores, peak_mb, relay_p50_ms, relay_p99_ms, drain_s' \
			bin/shared bin/reweave --seed "$SEED" --duration "${DURATION:-60s}" --outage "$outage"
	done
}

bench_rejoin() {
	go build -o bin/rejoin ./benchmarks/rejoin
	record rejoin "register_s, restart_s, rebuild_s, $usual" \
		bin/rejoin bin/reweave --profile "$PROFILE" --seed "$SEED" --meters "$METERS" --rate "$RATE" --cores-per-node "$CORES"
}

bench_absence() {
	go build -o bin/rejoin ./benchmarks/rejoin
	record absence "service_s, caught_up_s, $usual" bin/rejoin "${PROGRAM:-bin/reweave}" --scenario storm --absence "${ABSENCE:-3m}" \
		--profile "$PROFILE" --seed "$SEED" --meters "$METERS" --rate "$RATE" --cores-per-node "$CORES"
}

# bench_disaster prints every figure of its one run.
bench_disaster() {
	go build -o bin/disaster ./benchmarks/disaster
	record disaster '} + . + {' bin/disaster "${PROGRAM:-bin/reweave}" --profile "$PROFILE" --seed "$SEED" --meters "$METERS" --rate "$RATE" --stations $((RATE * 3 / 50)) \
		--cores-per-node "$CORES" --payloads "${PAYLOADS:-water}" --age "${AGE:-15m}" --serve-flags="${SERVE_FLAGS:-}" ${PLACE:+--place "$PLACE"} ${POSTGRES:+--postgres "$POSTGRES"}
}

# bench_outage runs each of CASES, and gives each share in points below that of the case "live".
bench_outage() {
	go build -o bin/outage ./benchmarks/outage
	local name live=null
	local -A flags=(
		[live]='--meters 200000 --speedup 22.5 --live 30s'
		[hour]='--meters 100000 --outage 1h --speedup 15'
		[day]='--meters 5000 --outage 24h --speedup 90'
		[gap]='--meters 200000 --gap 72h --speedup 22.5 --live 20s'
		[rejoin]='--meters 100000 --rejoin 20s --speedup 45 --live 40s'
		[fleet]="--meters $METERS --stations $((METERS / 15000)) --outage ${OUTAGE:-5m}"
	)
	for name in ${CASES:-live hour day gap rejoin hour-kill day-kill}; do
		# shellcheck disable=SC2046,SC2086 # these are lists of flags
		record "outage-$name" "profile, wrong, duplicates, clean_missed, acked_unresolved, deliver_p99_ms, cpu_us_per_report, player_late_p99_ms} + .outage +
			{points_below_live: (if $live then 100 * ($live - .outage.recovered) else null end)" \
			bin/outage "${PROGRAM:-bin/reweave}" --profile "$PROFILE" --seed "$SEED" --cores-per-node "$CORES" --payloads "${PAYLOADS:-water}" \
			--serve-flags="${SERVE_FLAGS:-}" ${flags[${name%-kill}]} $([[ $name != *-kill ]] || echo --kill) ${OUTAGE_FLAGS:-}
		[[ $name != live ]] || live=$(jq .outage.recovered "$recorded")
	done
}

# bench_answers runs each of CASES. One whose name ends in -unmodified has today's meters, and no forwarder.
bench_answers() {
	go build -o bin/answers ./benchmarks/answers
	local name fleet="--meters $METERS --rate $RATE --stations $((RATE * 3 / 50)) --shares ${SHARES:-1}"
	local -A flags=(
		[quiet]=''
		[normal]='--rate 1000 --stations 60'
		[storm]='--rate 1000 --stations 60 --scenario storm'
		[node-kill]="--rate 2000 --stations 120 --scenario regional-storm --kill-at $KILL_AT"
		[forwarder-kill]="--rate 2000 --stations 120 --scenario regional-storm --kill-forwarder-at $KILL_AT"
		[fleet]="$fleet --scenario regional-storm"
		[fleet-kill]="$fleet --scenario regional-storm --kill-at $KILL_AT --kill-forwarder-at 20s"
	)
	for name in ${CASES:-quiet normal normal-unmodified storm storm-unmodified node-kill forwarder-kill}; do
		# shellcheck disable=SC2046,SC2086 # these are lists of flags
		record "answers-$name" 'wrong, duplicates, clean_missed, cpu_us_per_report, player_late_p99_ms} + .answers + {' \
			bin/answers "${PROGRAM:-bin/reweave}" --profile "$PROFILE" --seed "$SEED" --cores-per-node "$CORES" --payloads "${PAYLOADS:-water}" --duration "${DURATION:-30s}" \
			--serve-flags="${SERVE_FLAGS:-}" --round-trip "${ROUND_TRIP:-250ms}" ${flags[${name%-unmodified}]} $([[ $name != *-unmodified ]] || echo --profile plain --shares 0)
	done
}

bench_peak() {
	for rate in ${RATES:-305000 340000 405000}; do
		play "peak-$rate" 'acked_per_s: [.timeline[].acked_per_s | round]' normal 60s --timeline "${INTERVAL:-5s}"
	done
}

# bench_idle has all stations and a consumer connected, and a report every few seconds.
bench_idle() {
	rate=0.3 play idle 'node_cores: ([.timeline[1:][].node_cores[]] | sort | .[length / 2 | floor])' normal 40s --timeline "${INTERVAL:-5s}"
}

# bench_disk gives the nodes a loop device of their own, and prints what each replica wrote to
# it and stored in its feeds for a report, in each interval.
bench_disk() {
	local dir device
	dir=$(mktemp -d)
	truncate -s 200G "$dir/image"
	mkfs.ext4 -q -E lazy_itable_init=0,lazy_journal_init=0 "$dir/image"
	mount --mkdir -o loop "$dir/image" "$dir/disk"
	# shellcheck disable=SC2064 # dir is local
	trap "umount '$dir/disk' && rm -r '$dir'" EXIT
	device=$(basename "$(findmnt -no SOURCE "$dir/disk")")
	TMPDIR=$dir/disk play disk '' normal 20m --timeline "${INTERVAL:-1m}" --payloads "${PAYLOADS:-water}" 2> >(
		while read -r at _ _ _ _ acked _; do
			[[ $acked == */s ]] || continue
			echo "$at ${acked%/s} $(awk '{print $7 * 512}' "/sys/block/$device/stat") $(du -sbc "$dir"/disk/*/*/data/feeds 2>/dev/null | tail -1)"
		done | awk '{n = 3 * $2 * ($1 - at)} NR > 1 && n {printf "{\"t_s\":%d,\"written\":%.1f,\"stored\":%.1f}\n", $1, ($3 - w) / n, ($4 - s) / n; fflush()} {at = $1; w = $3; s = $4}'
	)
}

bench_transport() {
	for transport in framed grpc; do
		for linger in 0ms 10ms 25ms; do
			play "$transport-$linger" '' normal 20s --transport $transport --linger $linger
		done
	done
}

bench_jetstream() {
	go -C benchmarks/jetstream build -o ../../bin/jetstream .
	for linger in ${LINGERS:-10ms}; do
		for streams in ${STREAMS:-1 3 12}; do
			record "jetstream-$streams-$linger" 'reports, acked, messages, ack_p99_ms, cpu_us_per_report, node_rss_max_mb, player_late_p99_ms' \
				bin/jetstream --profile "$PROFILE" --seed "$SEED" --rate "$RATE" --duration "${DURATION:-20s}" \
				--cores-per-node "$CORES" --streams "$streams" --linger "$linger"
		done
		play "reweave-$linger" '' normal 20s --linger "$linger"
		play "reweave-readings-only-$linger" '' normal 20s --linger "$linger" --verdicts-after
		play "reweave-no-repair-$linger" '' normal 20s --linger "$linger" --verdicts-after --damaged 0
	done
}

bench_pulse() {
	for pulse in ${PULSES:-20ms 40ms 72ms}; do
		for linger in ${LINGERS:-2ms 5ms 10ms}; do
			play "pulse-$pulse-linger-$linger" '' normal 20s --serve-flags="--pulse $pulse" --linger "$linger"
		done
	done
}

# bench_slow needs root.
bench_slow() {
	play slow-killed failover_ms regional-storm 30s --kill-at "$KILL_AT"
	for share in ${SHARES:-0.5 0.25 0.1}; do
		play "slow-$share" 'failover_ms, ack_p99_ms_by_interval: [.timeline[].ack_p99_ms | round]' \
			regional-storm 30s --kill-at "$KILL_AT" --slow "$share" --timeline "${INTERVAL:-5s}"
	done
}

# bench_cliffs runs each of CASES, and needs root. Its loads follow the capacity that it finds.
bench_cliffs() {
	go build -o bin/pace ./benchmarks/pace
	go build -o bin/reweave-dearer -gcflags='all=-N -l' ./cmd/reweave
	local name
	local -A flags=(
		[slow-node]='slow-node'
		[slow-of-twelve]='-nodes 12 slow-node' # a quota cannot be under a tenth of a core
		[half-speed]='-nodes 6 half-speed'
		[stuck-backlog]='-nodes 12 -cores 0.33 stuck-backlog'
		[after-overload]='-cores 0.4 after-overload'
		[dearer-node]='dearer-node'
		[flood]='flood'
		[uneven]='-nodes 6 uneven'
	)
	for name in ${CASES:-slow-node slow-of-twelve half-speed stuck-backlog after-overload dearer-node flood uneven restart-lockout}; do
		if [[ $name == restart-lockout ]]; then
			go test -C test/faults -tags faults -count 1 -v -run '^TestRestartUnderACrowd$' -crowd "${CROWD:-4500}" || failed=1
			continue
		fi
		# shellcheck disable=SC2086 # that is a list of flags
		record "$name" '} + . + {' bin/pace -program "${PROGRAM:-bin/reweave}" -seed "$SEED" ${OVERLOAD:+-overload "$OVERLOAD"} ${flags[$name]}
	done
}

bench_growth() {
	for nodes in ${NODES:-3 6}; do
		rate=$((RATE * nodes / 3)) play "nodes-$nodes" failover_ms regional-storm 30s --nodes "$nodes" --stations $((600 * nodes)) --kill-at "$KILL_AT"
	done
}

# cost CASE runs one of the loads by which a report's cost is judged.
cost() {
	local rate=$RATE METERS=$METERS TAPE=${TAPE-12GB} scenario=storm length=30s flags=(--kill-at "$KILL_AT") small=${SMALL_METERS:-6000000}
	case $1 in
	main) ;;
	crowded) flags+=(--crowd 8) ;;
	radio) flags+=(--model storm) ;;
	normal) scenario=normal length=20s METERS=$((small / 3)) flags=() ;;
	overload) rate=${OVERLOAD:-$((8 * RATE))} length=20s METERS=$small flags=(--noise 0.25 --drain 2s) ;;
	*) echo "there is no case $1" >&2 && exit 2 ;;
	esac
	# shellcheck disable=SC2086 # that is a list of flags
	play "cost-$1" 'wrong, failover_ms' $scenario $length --payloads "${PAYLOADS:-water}" --second-passes 1s --timeline 5s "${flags[@]}" ${FLAGS:-}
	jq -c --arg case "$1" --arg program "${PROGRAM:-this checkout}" '{$case, $program, cpu_us_per_report, recovered: (100 * .recovered_share),
		taken_per_s: ([.timeline[1:4][].acked_per_s] | add / length), deliver_p99_ms, failover_ms, node_rss_max_mb}' "$recorded" >>"$costs"
}

# sum_up prints a line for each case and program, with each run's figures.
sum_up() {
	jq -rs 'def each(f; unit): map(f // 0 | . * unit | round / unit | tostring) | join(" ");
		group_by([.case, .program])[] | "\(.[0].case), \(.[0].program): p99 \(each(.deliver_p99_ms; 1)) ms, failover \(each(.failover_ms; 1)) ms, " +
		"\(each(.node_rss_max_mb; 1)) MB, \(each(.taken_per_s; 1)) reports/s, \(each(.cpu_us_per_report; 10)) us a report, \(each(.recovered; 100)) % recovered"' "$costs"
}

bench_cost() {
	local name
	: >"${costs:=$RESULTS/costs.jsonl}"
	for name in ${CASES:-main}; do
		cost "$name"
	done
	sum_up
}

# bench_against times PROGRAM's nodes and this checkout's in turn, under this checkout's load.
bench_against() {
	local name other=${PROGRAM:?name the other release in PROGRAM}
	: >"${costs:=$RESULTS/costs.jsonl}"
	for _ in $(seq "${ROUNDS:-3}"); do
		for name in ${CASES:-main crowded overload}; do
			PROGRAM=$other cost "$name"
			PROGRAM='' cost "$name"
		done
		SEED=$((SEED + 1))
	done
	sum_up
}

bench_baseline() {
	local checkout
	checkout=$(mktemp -d)
	git archive "${BASELINE:-96ee495}" | tar -x -C "$checkout"
	go -C "$checkout" build -o "$PWD/bin/baseline" ./cmd/reweave
	rm -r "$checkout"
	for round in 1 2 3; do
		reweave=bin/baseline play "baseline-$round" failover_ms storm 20s --kill-at "$KILL_AT"
		play "current-$round" failover_ms storm 20s --kill-at "$KILL_AT"
		SEED=$((SEED + 1))
	done
}

if [[ $# != 1 || $(type -t "bench_$1") != function ]]; then
	echo "usage: $0 $(compgen -A function bench_ | sed 's/^bench_//' | paste -sd '|')" >&2
	exit 2
fi
mkdir -p "$RESULTS"
go build -o bin/reweave ./cmd/reweave
"bench_$1"
exit $failed
