package direct

import "syscall"

const uncached = syscall.O_DIRECT
