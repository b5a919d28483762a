package commands_test

import (
	"syscall"
	"testing"

	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/edge/station/semtech/semtechtest"
	"fernmoor.example/reweave/internal/lab/localcluster"
)

func TestAnAgentOutlivesTheReaderOfItsLog(t *testing.T) {
	s := newSite(t)
	s.run("credential issue station " + gateway + " --out .")
	address, log := must(localcluster.FreeAddress()), s.pipe()
	agent := s.command("station --spool spool --network-server none --listen " + address + " --credential station-" + gateway + ".pem")
	agent.Stderr = log.in
	s.check(agent.Start())
	log.awaitLine(t)
	log.sever(t)
	forwarder := semtechtest.NewGateway(t, uint64(must(frame.ParseEUI64(gateway))), address)
	forwarder.PushJSON("something to complain of")
	forwarder.Push(semtechtest.Heard(make([]byte, 55), 0, 1, 868.1))
	s.check(agent.Process.Signal(syscall.SIGTERM)) // at which it logs its totals
	s.check(agent.Wait())
}
