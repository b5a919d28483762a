#!/usr/bin/env bash
# Usage: FLAGS='...' LIVES='...' FAULTS='11) end 1; start 1;;' lives-with-faults.sh BINARY SOURCE
# Runs `lives` on three nodes. FAULTS has the arms of a shell case, by the number of the round beside which each is to run.
. "$(dirname "$0")/lib.sh" "$@"
build lives
cluster 3 --shards 3
"$R" credential issue --out $T station 008000000000000{1,2} >/dev/null || cannot "credentials"
mkfifo $T/asked $T/done
($T/lives -hook "echo \$1 >$T/asked; cat $T/done" ${FLAGS:-} $T/c/admin.pem $T/station-008000000000000{1,2}.pem ${LIVES:-}; echo exit $? >$T/asked) & pid[lives]=$!
while read -r round code <$T/asked; do
	[ $round = exit ] && { "$R" status 2>/dev/null | grep 'Second pass'; exit $code; }
	eval "case $round in ${FAULTS:-} esac"
	sleep 1
	echo >$T/done
done
