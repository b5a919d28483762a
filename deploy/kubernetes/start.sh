#!/bin/sh
# Starts the node of a StatefulSet's pod: reweave-0 is node 1. Arguments go to `reweave serve`.
# With --first-state it only stores the archive on standard input, for the pod's next start.
set -eu
: "${CREDENTIALS:=/etc/reweave/nodes}" "${VOLUME:=/var/lib/reweave}"
node=node$((${HOSTNAME##*-} + 1))
data=$VOLUME/data first=$VOLUME/first-state

# Only the state that `cluster init` wrote starts a cluster. It is kept nowhere but on the volume,
# so it is lost with the volume, and can never start a second, empty cluster in the first one's place.
if [ "${1-}" = --first-state ]; then
	if [ -e "$data/topology" ]; then
		echo "$node is in a cluster already, and takes no first state" >&2
		exit 1
	fi
	rm -rf "$first" "$first.new"
	mkdir -m 700 "$first.new"
	tar -xzf - -C "$first.new" --no-same-owner
	test -e "$first.new/topology"
	# The node that runs here must not join the pods that restart first, or this state could no longer be used. It can store nothing in a file.
	[ ! -d "$data" ] || rmdir "$data"
	: >"$data"
	sync "$first.new" -f
	exec mv "$first.new" "$first"
fi
[ ! -f "$data" ] || rm "$data"
if [ -e "$first" ] && [ ! -e "$data/topology" ]; then
	[ ! -e "$data" ] || rmdir "$data"
	mv "$first" "$data"
fi
exec reweave serve --credential "$CREDENTIALS/$node.pem" --data "$data" "$@"
