package process

import "runtime/debug"

// ReadVersion returns the module version that the binary was built from.
func ReadVersion() string {
	if info, isAvailable := debug.ReadBuildInfo(); isAvailable {
		return info.Main.Version
	}
	return "unknown"
}
