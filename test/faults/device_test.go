//go:build faults && linux

package faults

import (
	"fmt"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sys/unix"

	"fernmoor.example/reweave/internal/pki"
)

// device is a node's own block device, with ext4 on it. Unlike a directory, it
// can be slowed and can lose power.
type device struct {
	image  string
	number string // major:minor
	// cgroup holds the node's process and the file system's journal thread.
	cgroup string
}

// blkio is the cgroup v1 hierarchy that caps I/O.
const blkio = "/sys/fs/cgroup/blkio"

func (d *device) inCgroup(argv ...string) []string {
	return append([]string{"sh", "-c", `echo $$ >"$0" && exec "$@"`, filepath.Join(d.cgroup, "cgroup.procs")}, argv...)
}

// mountDevice moves a node's data to a new device, before its first start.
func (n *node) mountDevice() {
	r := n.rig
	d := &device{
		image:  filepath.Join(r.dir.Node(n.id), "disk.img"),
		cgroup: filepath.Join(blkio, fmt.Sprintf("reweave-faults-%d-%s", os.Getpid(), n.ip())),
	}
	n.device = d
	r.command("mkfs.ext4", "-q", "-b", "4096", "-E", "lazy_itable_init=0", "-d", n.data(), d.image, "8G")
	r.must(os.Mkdir(d.cgroup, 0o700))
	n.process.Argv = d.inCgroup(n.process.Argv...)
	n.mountImage()
	r.Cleanup(func() {
		n.capDevice(0)
		n.process.Kill()
		r.command("umount", n.data())
		if !within(patience, func() bool { return os.Remove(d.cgroup) == nil }) {
			r.Errorf("%s is still in use", d.cgroup)
		}
	})
	n.checkCap()
}

// mountImage stacks two loop devices. The cap is on the lower, which gets merged
// requests as a real disk does. On the upper, each journal block would count.
func (n *node) mountImage() {
	r, d := n.rig, n.device
	lower := r.command("losetup", "--find", "--show", d.image)
	upper := r.command("losetup", "--find", "--show", "--direct-io=on", lower)
	defer r.command("losetup", "--detach", upper, lower) // which waits for the unmount
	r.command("mount", upper, n.data())
	d.number = r.command("cat", filepath.Join("/sys/block", filepath.Base(lower), "dev"))
	journal := r.command("cat", filepath.Join("/sys/fs/ext4", filepath.Base(upper), "journal_task"))
	r.must(os.WriteFile(filepath.Join(d.cgroup, "tasks"), []byte(journal), 0))
}

// capDevice allows so many reads, and so many writes, a second. 0 lifts the cap.
func (n *node) capDevice(iops int) {
	for _, direction := range []string{"read", "write"} {
		limit := filepath.Join(n.device.cgroup, "blkio.throttle."+direction+"_iops_device")
		n.rig.must(os.WriteFile(limit, fmt.Appendf(nil, "%s %d", n.device.number, iops), 0))
	}
}

// slowIOPS makes an append with its fsync take about 0.5 s on an idle device.
const slowIOPS = 6

// slowDisk is no outage of the node, but is used as one.
var slowDisk = outage{"slow-disk", func(n *node) {
	n.capDevice(slowIOPS)
	n.rig.note("slowed the disk of node %d", n.id)
}, func(n *node) {
	n.capDevice(0)
	n.rig.note("the disk of node %d is fast again", n.id)
}}

// checkCap checks the fault itself, by timing a synced write under the cap.
func (n *node) checkCap() {
	n.capDevice(slowIOPS)
	defer n.capDevice(0)
	start := time.Now()
	probe := filepath.Join(n.data(), "probe")
	n.rig.command(n.device.inCgroup("dd", "if=/dev/zero", "count=1", "conv=fsync", "of="+probe)...)
	took := time.Since(start)
	n.rig.must(os.Remove(probe))
	n.rig.note("under the cap, a synced write on node %d takes %v", n.id, took.Round(time.Millisecond))
	if took < 200*time.Millisecond {
		n.rig.Fatal("the disk is not slow")
	}
}

// failDevice makes all I/O on a node's file system fail, and drops what was not synced.
func (n *node) failDevice() {
	const shutdown, withoutFlush = 0x8004587d, 2 // EXT4_IOC_SHUTDOWN, EXT4_GOING_FLAGS_NOLOGFLUSH
	root, err := os.Open(n.data())
	n.rig.must(err)
	defer root.Close()
	n.rig.must(unix.IoctlSetPointerInt(int(root.Fd()), shutdown, withoutFlush))
}

// remount recovers the file system, as a boot would.
func (n *node) remount() {
	// A child that the test has just forked may hold the directory until its exec.
	n.rig.await(fmt.Sprintf("node %d has lost its unsynced writes", n.id), patience, func() bool { return unix.Unmount(n.data(), 0) == nil })
	n.mountImage()
}

// cutPower ends the nodes at one moment, and drops all that they had not synced.
func (r *rig) cutPower(nodes ...*node) {
	r.kill(nodes...)
	for _, n := range nodes {
		n.failDevice()
	}
	for _, n := range nodes {
		n.remount()
		n.loseMemory()
	}
}

// loseMemory takes from a node that is down what a restart of its machine would.
func (n *node) loseMemory() { n.rig.must(os.Remove(n.marks())) }

// marks is the file that a node keeps in its machine's memory.
func (n *node) marks() string {
	credential, err := pki.LoadCredential(n.rig.dir.NodeCredential(n.id))
	n.rig.must(err)
	return fmt.Sprintf("/dev/shm/reweave-%x-%d.marks", credential.ClusterID(), n.id)
}

var powerLost = outage{"power-lost", func(n *node) { n.rig.cutPower(n) }, (*node).start}
