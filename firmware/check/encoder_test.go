//go:build integration

package check

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"fernmoor.example/reweave/frame"
)

var strictC99 = []string{"-std=c99", "-pedantic", "-Wall", "-Wextra", "-Wconversion", "-Wshadow", "-Werror", "-I.."}

func run(t *testing.T, stdin, program string, args ...string) string {
	t.Helper()
	var stderr strings.Builder
	cmd := exec.CommandContext(t.Context(), program, args...)
	cmd.Stdin, cmd.Stderr = strings.NewReader(stdin), &stderr
	out, err := cmd.Output()
	if err != nil {
		t.Fatalf("%s: %v\n%s", program, err, &stderr)
	}
	return string(out)
}

func TestCEncoderMatchesGo(t *testing.T) {
	t.Run("whole", func(t *testing.T) { compareWithGo(t, "-UREWEAVE_NO_FULL", frame.Full) })
	t.Run("without full", func(t *testing.T) { compareWithGo(t, "-DREWEAVE_NO_FULL", frame.Spread) })
}

func compareWithGo(t *testing.T, define string, last frame.Profile) {
	t.Helper()
	driver := filepath.Join(t.TempDir(), "driver")
	run(t, "", "gcc", append(strictC99, define, "-O1", "-fsanitize=address,undefined", "-fno-sanitize-recover=all",
		"-o", driver, "testdata/driver.c", "../reweave.c", "-lcrypto")...)

	var everyLength []int // and one too short, and one too long
	for n := range frame.MaxReadingLen + 2 {
		everyLength = append(everyLength, n)
	}
	var inputs, wants []string
	for _, l := range slices.Concat(published(), newest.draw(3, allProfiles, 1000, frame.DefaultReadingLen), newest.draw(4, allProfiles, 10, everyLength...)) {
		if l.session.Profile > last {
			l.gives = "refused"
		}
		inputs, wants = append(inputs, l.given), append(wants, l.gives)
	}
	gots := strings.Split(strings.TrimSpace(run(t, strings.Join(inputs, "\n"), driver)), "\n")
	if len(gots) != len(wants) {
		t.Fatalf("%d answers to %d vectors", len(gots), len(wants))
	}
	for i, got := range gots {
		if got != wants[i] {
			t.Fatalf("%s\nC:  %s\nGo: %s", inputs[i], got, wants[i])
		}
	}
}

// The limits are the README's figures, rounded up to allow for other compiler versions.
func TestEncoderFitsASmallMicrocontroller(t *testing.T) {
	t.Run("whole", func(t *testing.T) { checkSize(t, "../reweave.c", "-UREWEAVE_NO_SPREAD", 3712, 2304) })
	t.Run("without full", func(t *testing.T) { checkSize(t, "../reweave.c", "-DREWEAVE_NO_FULL", 3328, 1280) })
	t.Run("without spread", func(t *testing.T) { checkSize(t, "../reweave.c", "-DREWEAVE_NO_SPREAD", 1664, 640) })
}

func checkSize(t *testing.T, source, define string, maxFlash, maxStack int) {
	t.Helper()
	for _, cpu := range []string{"cortex-m0plus", "cortex-m4"} {
		object := filepath.Join(t.TempDir(), "reweave.o")
		run(t, "", "arm-none-eabi-gcc", append(strictC99, define, "-Os", "-mthumb", "-mcpu="+cpu, "-fstack-usage", "-c", "-o", object, source)...)

		var flash, data, bss int
		_, sizes, _ := strings.Cut(run(t, "", "arm-none-eabi-size", object), "\n")
		if _, err := fmt.Sscan(sizes, &flash, &data, &bss); err != nil {
			t.Fatal(err)
		}
		frames, err := os.ReadFile(strings.TrimSuffix(object, ".o") + ".su")
		if err != nil {
			t.Fatal(err)
		}
		stack := 0 // nothing recurses, so all frames together bound the depth
		for line := range strings.Lines(string(frames)) {
			var function string
			var size int
			if _, err := fmt.Sscan(line, &function, &size); err != nil {
				t.Fatal(err)
			}
			stack += size
		}
		needs := strings.Fields(run(t, "", "arm-none-eabi-nm", "--undefined-only", "--format=just-symbols", object))
		t.Logf("%s: %d bytes of flash, at most %d of stack; needs %v", cpu, flash, stack, needs)
		if flash > maxFlash || stack > maxStack || data+bss > 0 {
			t.Errorf("%s: %d bytes of flash, %d of stack, %d of static memory", cpu, flash, stack, data+bss)
		}
		if slices.ContainsFunc(needs, func(s string) bool {
			return s != "memcpy" && s != "memmove" && s != "memset" && !strings.HasPrefix(s, "__aeabi_")
		}) {
			t.Errorf("%s needs %v", cpu, needs)
		}
	}
}
