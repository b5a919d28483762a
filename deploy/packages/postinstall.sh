#!/bin/sh
# Nothing is started or restarted here, since nodes must be upgraded one at a time.
# And no script removes the user or its data, which may be the last good copy.
set -e
getent passwd reweave >/dev/null || adduser --quiet --system --group --no-create-home --home /var/lib/reweave reweave
if [ -d /run/systemd/system ]; then
	systemctl daemon-reload
fi
