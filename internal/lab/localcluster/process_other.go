//go:build unix && !linux

package localcluster

import (
	"errors"
	"os/exec"
	"syscall"
)

func launch(cmd *exec.Cmd, _ []int) error {
	cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	return cmd.Start()
}

func allowedCPUs() ([]int, error) {
	return nil, errors.New("only Linux can confine a node to some cores")
}

func confineSelf([]int) error { return errors.ErrUnsupported }

func liveUsage(int) Usage { return Usage{} }
