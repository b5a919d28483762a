//go:build integration

package deploy_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"testing"

	"fernmoor.example/reweave/test/manual"
)

// shell runs a script far from the checkout, which is $1.
func shell(t *testing.T, script string) (output, dir string) {
	checkout, _ := filepath.Abs("..")
	command := exec.CommandContext(t.Context(), "bash", "-euc", script, "bash", checkout, runtime.GOARCH)
	command.Dir = t.TempDir()
	out, err := command.CombinedOutput()
	if err != nil {
		t.Fatalf("%v\n%s", err, out)
	}
	return string(out), command.Dir
}

func TestThePackagedProgramRunsTheDemo(t *testing.T) {
	t.Parallel()
	out, dir := shell(t, `"$1/deploy/packages/build.sh" dist "$2" mipsel
		(cd dist && sha256sum --check SHA256SUMS)
		for deb in dist/*_"$2".deb; do dpkg-deb --extract "$deb" root; done
		tar -xf dist/reweave_*_"$2".tar.gz && mv reweave_*/ archive && cmp archive/reweave root/usr/bin/reweave
		ls root/lib/systemd/system/reweave-{node,station}.service root/usr/share/doc/reweave/docs/operations.md
		dpkg-deb --field dist/*_mipsel.deb Architecture | grep -x mipsel
		dpkg-deb --extract dist/*_mipsel.deb gateway && qemu-mipsel gateway/usr/bin/reweave-station --help
		root/usr/bin/reweave demo`)
	if sums := strings.Count(out, ": OK\n"); sums != 6 {
		t.Errorf("%d of 6 files have a checksum:\n%s", sums, out)
	}
	for _, tree := range []string{"archive", "root/usr/share/doc/reweave"} {
		if dead, err := manual.DeadLinks(os.DirFS(filepath.Join(dir, tree))); err != nil || len(dead) > 0 {
			t.Errorf("%s: %v\n%s", tree, err, strings.Join(dead, "\n"))
		}
	}
}

func TestTheProgramFromACloneRunsTheDemo(t *testing.T) {
	t.Parallel()
	shell(t, `git clone --quiet --depth 1 "file://$1" source
		GOBIN=$PWD/bin go -C source install ./cmd/...
		rm -rf source
		bin/reweave demo`)
}
