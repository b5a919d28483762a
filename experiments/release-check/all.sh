#!/usr/bin/env bash
# Checks one program with this checker and the testers' earlier one, in about ten minutes on five cores. README.md says how.
#
#     [SEED=N] experiments/release-check/all.sh PROGRAM
set -uo pipefail
[ $# = 1 ] && [ -x "$1" ] || { echo "usage: $0 PROGRAM" >&2; exit 2; }
PROGRAM=$(realpath "$1") SEED=${SEED:-$SRANDOM} logs=$(mktemp -d)
cd "$(dirname "$0")/../.." || exit 2
earlier=experiments/finds/testdata/core3/checker
go build -o "$logs/" ./experiments/release-check || exit 2
$earlier/with-product.sh . build -buildvcs=false -o "$logs/outside-check" . || exit 2
echo "seed $SEED, logs in $logs"

# A name that begins with core- is a kind of script that the earlier checker draws. One that ends with + doctors its record too.
one() {
	local name=${1%+} flags code=0 began=$SECONDS
	if [[ $name = core-* ]]; then
		mapfile -t flags < <(python3 "$earlier/draw.py" "${name#core-}" "$SEED")
		timeout 420 "$earlier/run.sh" "$PROGRAM" . "${flags[@]}" -rate 300 -record "$logs/$name.rec" >"$logs/$name.txt" 2>&1 || code=$?
		[[ $code = 0 && $1 = *+ ]] && for plant in wrong duplicate lost late replica-differs subscribed-twice cursor-skips; do
			"$logs/outside-check" check -record "$logs/$name.rec" -plant $plant | tail -n 1 | grep -c ^FAIL >/dev/null
			[ "${PIPESTATUS[2]}" = 0 ] || { echo "FAIL: the check missed a record with the plant $plant" >>"$logs/$name.txt"; code=1; }
		done
	else
		QUICK=$([[ $1 = *+ ]] && echo false || echo true) experiments/release-check/run.sh "$name" >"$logs/$name.txt" 2>&1 || code=$?
	fi
	if [ $code = 0 ]; then
		echo "passed: $name, in $((SECONDS - began)) s"
	else
		echo "FAILED: $name, in $((SECONDS - began)) s. $logs/$name.txt ends:"
		tail -n 12 "$logs/$name.txt" | cut -c 1-400
		return 1
	fi
}
export -f one
export PROGRAM SEED logs earlier

# Takeovers are timed to the second, so standbys has the cores to itself.
code=0
one standbys || code=1
printf '%s\n' loss+ restore-five loss-five core-mix+ loss-restore core-grow two-restores single | xargs -P 3 -n 1 bash -c 'one "$1"' one || code=1
echo "$([ $code = 0 ] && echo PASS || echo FAIL) with seed $SEED, in $SECONDS s"
exit $code
