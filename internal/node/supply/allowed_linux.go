package supply

import "golang.org/x/sys/unix"

// allowed returns the processors that this thread may run on.
func allowed() (cpus []int) {
	var set unix.CPUSet
	_ = unix.SchedGetaffinity(0, &set) // an empty set leaves the process all its cores
	for cpu, count := 0, set.Count(); len(cpus) < count; cpu++ {
		if set.IsSet(cpu) {
			cpus = append(cpus, cpu)
		}
	}
	return cpus
}
