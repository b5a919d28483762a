# An agent behind a load balancer never leaves a node that is cut off

**Found** by a model, as a tester of release 0.6. It is open, and no fix has been tried yet.

**What it takes.** One ordinary fault, with `--server` naming one address for all nodes. docs/monitoring.md offers `/readyz` for a load balancer, though docs/kubernetes.md expects an address for each node.

**How it showed.** The agent's node loses its peers, fails `/readyz` and asks its stations to leave. The agent stays, and 1 of 1,202 reports is acknowledged in 60 s. A restart of the agent clears the backlog at once.

**Cause, mostly from reading.** `pursue` in `client/station_dial.go` never dials the address of the present link. The node goes on sending refusals, so `watch` in `station_link.go` never hangs up either. By the code, a DNS name with several addresses does the same.

**What would be right.** A station that was asked to move, and has no other address, dials the same one again.

**Test.** `experiments/finds`: `TestFinds/one-address-stays-on-cut-off-node`, which is expected to fail.
