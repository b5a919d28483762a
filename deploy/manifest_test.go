package deploy_test

import (
	"os"
	"slices"
	"strings"
	"testing"

	"go.yaml.in/yaml/v3"

	"fernmoor.example/reweave/internal/store/pledges"
)

func TestMarksOutliveAPod(t *testing.T) {
	type mount struct {
		Name      string
		MountPath string `yaml:"mountPath"`
		ReadOnly  bool   `yaml:"readOnly"`
	}
	var set struct {
		Spec struct {
			Template struct {
				Spec struct {
					Containers []struct {
						Mounts []mount `yaml:"volumeMounts"`
					}
					Volumes []struct {
						Name     string
						HostPath struct{ Path string } `yaml:"hostPath"`
					}
				}
			}
		}
	}
	manifest, err := os.ReadFile("kubernetes/reweave.yaml")
	if err != nil {
		t.Fatal(err)
	}
	for document := range strings.SplitSeq(string(manifest), "\n---\n") {
		if err := yaml.Unmarshal([]byte(document), &set); err != nil {
			t.Fatal(err)
		}
	}
	pod := set.Spec.Template.Spec
	for _, v := range pod.Volumes {
		if v.HostPath.Path == pledges.Dir && slices.Contains(pod.Containers[0].Mounts, mount{Name: v.Name, MountPath: pledges.Dir}) {
			return
		}
	}
	t.Errorf("the node cannot write to its machine's %s: %+v", pledges.Dir, pod)
}
