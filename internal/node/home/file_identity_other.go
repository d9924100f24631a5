//go:build !linux

package home

// ReadFileIdentity detects no copy on this platform.
func ReadFileIdentity(string) string { return unknownFileIdentity }

const keepAccessTimeFlag = 0

func resetAccessTime(string) error { return nil }

func hasNewAccessTime(string) bool { return false }
