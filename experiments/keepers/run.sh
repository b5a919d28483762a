#!/usr/bin/env bash
# Tries the keepers of journal/keepers.md. Apply trial.patch to commit 520023fa, build bin/reweave, and run this from the root with "cost" or "faults".
# REWEAVE_KEEPER_LOG is how many bytes the log may run past a keeper's checkpoint. With 0 there are no keepers.

if [[ $1 == faults ]]; then
	REWEAVE_KEEPER_LOG=300000 exec go test ./internal/lab/simulation -failures 100 -timeout 0
fi

# The fleet is a ninth of the main job's, and so is the log, which could there run to 450 MB.
for seed in 4311 4312 4313; do
	for log in 0 50000000; do
		REWEAVE_KEEPER_LOG=$log bin/reweave sim run --json --profile full --payloads water --scenario storm --seed $seed --meters 3000000 \
			--rate 10000 --stations 600 --cores-per-node 2 --duration 20s --kill-at 10s --second-passes 10s 2>/dev/null |
			jq -c --argjson log $log '{$log, cpu_us_per_report, node_rss_max_mb, failover_ms, recovered_share, earlier_s, violations}'
	done
done
