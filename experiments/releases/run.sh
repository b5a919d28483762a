#!/usr/bin/env bash
# Builds each commit that released a format, and follows docs/upgrade.md from it to this tree, on real processes.
# It needs root, PostgreSQL and Mosquitto with its clients.
#
#     experiments/releases/run.sh [TEST FLAGS]
set -euo pipefail
cd "$(git rev-parse --show-toplevel)"
work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT
for commit in fec473c d3a9ffb c56e3ee 62d01fb 8d0579b 79bbf05 abef19f 6699bf9 d50e014 94be405 ca0658d6 db888d70; do
	mkdir "$work/$commit"
	git archive $commit | tar -x -C "$work/$commit"
	go -C "$work/$commit" build ./cmd/reweave
done
go build -o "$work" ./cmd/reweave-migrate
go test -count 1 -timeout 60m -v "$@" ./experiments/releases -programs "$work"
