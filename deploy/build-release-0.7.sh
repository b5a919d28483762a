#!/usr/bin/env bash
# Builds release 0.7's reweave and reweave-migrate, which open all older data: see docs/upgrade.md.
# It needs git, Go, and a clone of this repository with its history.
#
#     deploy/build-release-0.7.sh DIRECTORY
set -euo pipefail
into=$(realpath -m "${1:?name a directory for the programs}") source=$(mktemp -d)
trap 'rm -rf "$source"' EXIT
git -C "$(dirname "$0")/.." archive 8c77367e | tar -x -C "$source"
go -C "$source" build -trimpath -o "$into/" ./cmd/reweave ./cmd/reweave-migrate
