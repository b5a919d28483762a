#!/usr/bin/env bash
# Compares the designs of journal/answers-and-the-pulse.md on a machine of 32 cores.
# Apply trial.patch to commit 2ae23a73, build bin/reweave, and run this from the root with "cost" or "waits".
seed=$RANDOM

# play CORES SWITCHES PULSE FLAGS...
play() {
	REWEAVE_TRIAL=$2 timeout 300 taskset -c "$1" bin/reweave sim run --json --seed $seed --meters 2000000 --rate 30000 --cores-per-node 4 \
		--duration 10s --timeline 2s --serve-flags="--pulse $3" "${@:4}" 2>/dev/null |
		jq -c --arg run "$2 $3" '{$run, us: ([.timeline[1:5][] | (.node_cores | add) * 1e6 / .acked_per_s] | add / length), ack: .ack_p99_ms, all: .deliver_p99_ms,
			p50: .confirmed_clean_p50_ms, clean: .confirmed_clean_p99_ms, repaired: .confirmed_repaired_p99_ms, share: (.recovered_share * 100), late: .player_late_p99_ms,
			bad: (.violations | length)} | map_values(if type == "number" then . * 10 | round / 10 else . end)'
}

if [[ $1 == cost ]]; then
	set -- none 72ms nostep 72ms unsettled 72ms lazy 72ms piggyback 72ms threads,together 72ms halves 36ms none 60ms express 72ms express,all 72ms
	halves=(0-15 16-31 0-15)
	for ((side = seed % 2; $# > 0; )); do
		play "${halves[side]}" "$1" "$2" --profile lean --scenario normal &
		play "${halves[side + 1]}" "$3" "$4" --profile lean --scenario normal
		wait
		shift 4
	done
else
	for run in 'none 72ms' 'threads,together 72ms' 'none 60ms' 'halves 36ms'; do
		# shellcheck disable=SC2086 # two arguments
		play 0-31 $run --profile full --payloads water --scenario regional-storm --subscribe
	done
fi
