package provision

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
)

func TestASecondTryDeletesWhatAKilledOneLeft(t *testing.T) {
	running, killed := Dir(t.TempDir()), Dir(t.TempDir())
	write := func(made Dir, scratch string) error {
		return errors.Join(os.WriteFile(made.Admin(), nil, 0o600), os.WriteFile(filepath.Join(scratch, "keys"), nil, 0o600))
	}
	err := running.FillAtOnce(func(made Dir, scratch string) error {
		err := errors.Join(write(made, scratch), os.CopyFS(string(killed), os.DirFS(string(running))))
		if running.FillAtOnce(write) == nil {
			t.Error("a try took the directory from one that runs")
		}
		return err
	})
	if err := errors.Join(err, killed.FillAtOnce(write)); err != nil {
		t.Fatal(err)
	}
	for _, dir := range []Dir{running, killed} {
		if left, _ := filepath.Glob(filepath.Join(string(dir), "*")); len(left) != 1 || left[0] != dir.Admin() {
			t.Errorf("it has %v", left)
		}
	}
}
