# `status` stays healthy when the gateways behind a shared agent are dead

**Found** by a model, as a tester of release 0.6. It is open, and no fix has been tried yet.

**What it takes.** One ordinary fault, such as a regional power cut, where a shared agent is used and the meters have no interval, which is the default.

**How it showed.** After 150 s and 2,700 unheard readings of 3,000, `status` is healthy, and `stations list` has all ten as connected. By the code it stays so while one gateway reports. No rule in `deploy/prometheus/alerts.yml` covers it, and the agent's `/readyz` fails only if all gateways are silent.

**Cause, mostly from reading.** `follow` in `internal/station/shared.go` keeps a connection for each listed gateway, alive or not. `stationsGone` in `internal/ops/health/stations.go` counts any station with a connection as present.

**What would be right.** A gateway that has sent its shared agent nothing, not even a keep-alive, counts as gone.

**Test.** `experiments/finds`: `TestFinds/dead-shared-gateways-look-connected`, which is expected to fail.
