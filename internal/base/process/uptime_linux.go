package process

import "golang.org/x/sys/unix"

// uptimeClock runs while the machine sleeps.
const uptimeClock = unix.CLOCK_BOOTTIME
