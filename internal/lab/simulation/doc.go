// Package simulation runs whole clusters on one thread: real nodes, from their
// intake to their files, on a simulated clock, network and disk. Model stations,
// consumers and an operator use their gRPC services, and package audit checks
// the promises. A seed always gives the same run. test/README.md says how to use it.
package simulation
