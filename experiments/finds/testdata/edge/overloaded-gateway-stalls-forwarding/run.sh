#!/bin/sh
# Usage: run.sh BINARY SOURCE. Exits with 1 if the bug shows, 0 if not, and 2 if it could not run. CONTROL=1 leaves the trigger out.
exec "$(dirname "$0")/../lib/run.sh" overloaded-gateway-stalls-forwarding "$@"
