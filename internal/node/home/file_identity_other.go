//go:build !linux

package home

// ReadFileIdentity detects no copy on this platform.
func ReadFileIdentity(string) string { return unknownFileIdentity }
